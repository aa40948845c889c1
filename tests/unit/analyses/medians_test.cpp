#include <gmock/gmock.h>

#include "analyses/workloads.h"
#include "census/run_reference.h"
#include "store/memory_store.h"
#include "support/full_census.h"
#include "support/local_run.h"
#include "synth/synth.h"

namespace patchcensus {
namespace {

struct Passes {
  Outcome outcome{.next_pass = ""};
  int count = 0;
  size_t largest_answer_bytes = 0;
};

// As a cluster would run them: two leaves and their lead, with the answers as bytes.
Passes run_as_tasks(Inputs inputs) {
  inputs.store = std::make_shared<MemoryStore>();
  const MapInfo& map = inputs.map->info();
  const OutputForms table{{patches_output, patch_schema(inputs.job.table_form(map))}};
  if (inputs.job.patches) inputs.outputs = destinations_in(*inputs.store, "", table, map);
  const Rect all = inputs.frame().bounds;
  const Rect west{all.col, all.row, all.cols / 2, all.rows};
  const Rect east{west.end_col(), all.row, all.cols - west.cols, all.rows};
  Passes passes;
  for (; passes.outcome.next_pass; ++passes.count) {
    const auto pass = analysis_of(inputs.job).open_pass(inputs, *passes.outcome.next_pass).value();
    LeafWatch watch;
    const std::string whole = pass->combine({{{west}}, {.branch = {east}, .merges_after = 1}},
                                            {pass->run_leaf(west, watch).value().bytes,
                                             pass->run_leaf(east, watch).value().bytes})
                                  .value()
                                  .bytes;
    passes.largest_answer_bytes = std::max(passes.largest_answer_bytes, whole.size());
    passes.outcome.add(pass->conclude(whole).value());
  }
  return passes;
}

TEST(Medians, ASearchFindsWhatSortingEveryPatchDoes) {
  int with_several_passes = 0;
  for (uint64_t seed = 0; seed < 60; ++seed) {
    std::mt19937_64 dice(seed);
    DrawnMap map =
        DrawnMap::blocky({300, 300}, static_cast<int64_t>(1 + dice() % 4), 30, awkward_codes, dice);
    if (seed % 3 != 0) {
      ASSERT_TRUE(map.about.lay_on(on_earth(80, -0.3, 0.01)));
    }
    map.about.wraps = seed % 4 == 0;
    const Job job{.connectivity = seed % 2 == 0 ? Connectivity::four : Connectivity::eight,
                  .metrics = {"all"},
                  .patches = true,
                  .edge_depth = static_cast<int64_t>(dice() % 2)};
    const FullCensus expected = plain_census(map, job);
    const Json document = report(expected.totals, job, map.about);

    const Passes passes = run_as_tasks(inputs_of(map, job));
    ASSERT_EQ(passes.outcome.document, document) << "seed " << seed;
    ASSERT_EQ(passes.outcome.outputs.size(), 1);
    ASSERT_EQ(passes.outcome.outputs[0].count(), expected.patches.size()) << "seed " << seed;
    with_several_passes += passes.count > 1 ? 1 : 0;

    Inputs local = inputs_of(map, job);
    local.sinks.patches = [](auto&, auto) { return Result<>(); };
    ASSERT_EQ(run_locally(local, 2).value().json, document) << "seed " << seed;
  }
  EXPECT_GT(with_several_passes, 10);
}

TEST(Medians, AnAnswerStaysSmallThoughNoTwoPatchesAreAlike) {
  std::mt19937_64 dice(1);
  std::vector<Code> codes(1500 * 1500);
  for (Code& code : codes) code = static_cast<Code>(dice() % 2);
  DrawnMap map({1500, 1500}, codes);
  ASSERT_TRUE(map.about.lay_on(on_earth(80, -0.05, 0.05)));
  const Job job{.connectivity = Connectivity::four, .metrics = {"medians"}};
  const Passes passes = run_as_tasks(inputs_of(map, job));
  EXPECT_EQ(passes.outcome.document, report(run_reference(map, job).value(), job, map.about));
  EXPECT_LT(passes.largest_answer_bytes, 100'000);
  EXPECT_LE(passes.count, 4);
}

}  // namespace
}  // namespace patchcensus
