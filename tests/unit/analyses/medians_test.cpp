#include <gmock/gmock.h>

#include "analyses/workloads.h"
#include "census/run_reference.h"
#include "regions/box.h"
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
  size_t most_bytes_carried = 0;
};

// As a cluster would run them: two leaves and their lead, with the answers as bytes.
Passes run_as_tasks(Inputs inputs) {
  inputs.store = std::make_shared<MemoryStore>();
  const MapInfo& map = inputs.map->info();
  const OutputForms table{{patches_output, patch_schema(inputs.job.table_form(map))}};
  if (inputs.job.patches) inputs.outputs = destinations_in(*inputs.store, "", table, map);
  const Rect all = inputs.bounds();
  const Rect west{all.col, all.row, all.cols / 2, all.rows};
  const Rect east{west.end_col(), all.row, all.cols - west.cols, all.rows};
  const std::vector<Part> parts{{{west}}, {.branch = {east}, .merges_after = 1}};
  Passes passes;
  for (; passes.outcome.next_pass; ++passes.count) {
    const auto pass = analysis_of(inputs.job).open_pass(inputs, *passes.outcome.next_pass).value();
    passes.most_bytes_carried =
        std::max(passes.most_bytes_carried, passes.outcome.next_pass->size());
    LeafWatch watch;
    EXPECT_TRUE(pass->prepare(parts));
    const std::vector answers{pass->run_leaf(west, watch).value().bytes,
                              pass->run_leaf(east, watch).value().bytes};
    const std::string whole = pass->combine(parts, answers).value().bytes;
    passes.largest_answer_bytes =
        std::max({passes.largest_answer_bytes, answers[0].size(), whole.size()});
    passes.outcome.add(pass->conclude(whole).value());
    EXPECT_GT(pass->share_of_the_rest(), 0);
    EXPECT_TRUE(pass->share_of_the_rest() < 1 || !passes.outcome.next_pass);
  }
  return passes;
}

// As on a cluster that cuts small maps finely, whose answers are small enough to need later passes.
Inputs with_small_answers(Inputs inputs) {
  inputs.grain_side = 64;
  return inputs;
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

    const Passes passes = run_as_tasks(with_small_answers(inputs_of(map, job)));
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

// Noise in degrees, whose patches are larger in the west, so that the two leaves' medians differ.
DrawnMap uneven_map(Shape shape, std::mt19937_64& dice) {
  std::vector<Code> codes(shape.cols * shape.rows);
  for (size_t i = 0; i < codes.size(); ++i) {
    const bool is_west = static_cast<int64_t>(i) % shape.cols < shape.cols / 2;
    codes[i] = is_west && i % 3 != 0 ? codes[i - 1] : static_cast<Code>(dice() % 4);
  }
  DrawnMap map(shape, codes);
  EXPECT_TRUE(map.about.lay_on(on_earth(80, -0.05, 0.05)));
  return map;
}

// The entries of its regions.
std::vector<std::string> entries_from_tasks(Inputs inputs, Passes& passes) {
  std::vector<std::string> entries(inputs.regions->size());
  inputs.sinks.entries = [&](uint32_t region, std::string entry) {
    entries[region] += std::move(entry);
    return Result<>();
  };
  passes = run_as_tasks(std::move(inputs));
  return entries;
}

TEST(Medians, OfEveryMetricAreExactInEachRegion) {
  int with_later_passes = 0;
  for (uint64_t seed = 0; seed < 12; ++seed) {
    std::mt19937_64 dice(seed);
    const DrawnMap map = uneven_map({200, 130}, dice);
    Job job = job_from_json({{"metrics", {"everything"}},
                             {"edge_depth", 1},
                             {"radius", "9km"},
                             {"connectivity", 4}})
                  .value();
    job.region_field = "name";
    const auto regions = random_polygons(map.about.shape, dice);
    const RegionSet set = RegionSet::place(regions, map.about, map.about.rect()).value();
    Inputs inputs = with_small_answers(inputs_of(map, job));
    inputs.regions = borrowed(set);
    Passes passes;
    ASSERT_EQ(entries_from_tasks(inputs, passes),
              run_regions_by_reference(map, job, regions, {}).value().regions)
        << "seed " << seed;
    with_later_passes += passes.count > 3 ? 1 : 0;  // Two come before the census.
    ASSERT_TRUE(run_as_tasks(inputs).outcome.entries.has_each_once(set.size())) << "seed " << seed;
  }
  EXPECT_GT(with_later_passes, 2);
}

TEST(Medians, AnAnswerStaysSmallThoughNoTwoPatchesAreAlike) {
  std::mt19937_64 dice(1);
  const DrawnMap map = uneven_map({900, 900}, dice);
  Job job{.connectivity = Connectivity::four, .metrics = {"medians"}};
  Passes passes = run_as_tasks(inputs_of(map, job));
  EXPECT_EQ(passes.outcome.document, report(run_reference(map, job).value(), job, map.about));
  EXPECT_LT(passes.largest_answer_bytes, 250'000);
  EXPECT_EQ(passes.count, 2);

  job.region_field = "name";
  const std::vector<Region> land{{"land", {Polygon{box_of(map.about.rect()).outline()}}}};
  const RegionSet set = RegionSet::place(land, map.about, map.about.rect()).value();
  Inputs inputs = inputs_of(map, job);
  inputs.regions = borrowed(set);
  EXPECT_EQ(entries_from_tasks(inputs, passes),
            run_regions_by_reference(map, job, land, {}).value().regions);
  EXPECT_LT(passes.largest_answer_bytes, 250'000);
  EXPECT_EQ(passes.count, 2);
}

// Its ranges are too many for each task to carry.
TEST(Medians, ManyRegionsCanNeedAnotherPass) {
  std::mt19937_64 dice(2);
  const DrawnMap map = uneven_map({60, 900}, dice);
  Job job{.connectivity = Connectivity::four, .metrics = {"medians"}, .region_field = "name"};
  std::vector<Region> strips;
  for (int64_t i = 0; i < 70; ++i) {
    strips.push_back({std::to_string(i), {Polygon{box_of(Rect{0, i, 60, 400}).outline()}}});
  }
  const RegionSet set = RegionSet::place(strips, map.about, map.about.rect()).value();
  Inputs inputs = with_small_answers(inputs_of(map, job));
  inputs.regions = borrowed(set);
  Passes passes;
  EXPECT_EQ(entries_from_tasks(inputs, passes),
            run_regions_by_reference(map, job, strips, {}).value().regions);
  EXPECT_GT(passes.count, 1);
  EXPECT_LT(passes.most_bytes_carried, 100);
}

}  // namespace
}  // namespace patchcensus
