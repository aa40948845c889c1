#include "analyses/run_locally.h"

#include <gmock/gmock.h>
#include <mutex>

#include "support/full_census.h"
#include "support/label_cells.h"
#include "support/local_run.h"
#include "synth/synth.h"

namespace patchcensus {
namespace {

TEST(RunLocally, BothPassesOfALabelledMapMatchThePlainLabelers) {
  for (uint64_t seed = 0; seed < 300; ++seed) {
    std::mt19937_64 dice(seed);
    const auto up_to = [&](int64_t most) { return static_cast<int64_t>(1 + dice() % most); };
    DrawnMap map = DrawnMap::random({up_to(150), up_to(150)}, awkward_codes, dice);
    map.chunk = {up_to(40), up_to(40)};
    map.about.wraps = seed % 4 == 3;
    Inputs inputs = inputs_of(map, random_job(map.about.shape, dice));
    inputs.job.labels = LabelWith::id;
    inputs.grain_side = least_block_side;

    const RasterLayout layout = label_layout(inputs.job, map.about, least_block_side);
    LabelCells cells(layout);
    std::mutex mutex;
    inputs.outputs[labels_output].fragments = [&](const RasterFragment& fragment) {
      const std::lock_guard lock(mutex);
      cells.add(fragment);
      return Result<>();
    };
    ASSERT_EQ(run_locally(inputs, static_cast<int>(up_to(4))).value().json,
              report(run_reference(map, inputs.job).value(), inputs.job, map.about))
        << "seed " << seed;
    ASSERT_TRUE(cells == plain_labels(map, inputs.job, layout)) << "seed " << seed;
  }
}

TEST(RunLocally, AnErrorOnOneThreadEndsTheJob) {
  const auto map = open_synthetic({.shape = {4000, 4000}}).value();
  Inputs inputs = inputs_of(*map, {});
  std::atomic<int> calls = 0;
  inputs.sinks.patches = [&](auto&, auto) -> Result<> {
    if (++calls == 50) return fail(Problem::failed, "The disk is full.");
    return {};
  };
  EXPECT_EQ(run_locally(inputs, 4).error().message, "The disk is full.");
}

}  // namespace
}  // namespace patchcensus
