#include "support/local_run.h"

#include <gtest/gtest.h>

#include "support/full_census.h"

namespace patchcensus {
namespace {

TEST(Regions, AnyTilingMatchesGdalsRasterizerAndThePlainLabeler) {
  for (uint64_t seed = 0; seed < 1'500; ++seed) {
    std::mt19937_64 dice(seed);
    const auto up_to = [&](int64_t most) { return 1 + static_cast<int64_t>(dice() % most); };
    const Shape shape{up_to(30), up_to(30)};
    DrawnMap map = DrawnMap::random(shape, awkward_codes, dice);
    map.chunk = {up_to(9), up_to(9)};
    Job job = random_job(shape, dice);
    job.tile = up_to(12);
    job.edge_depth = up_to(3) - 1;
    if (seed % 50 != 0) job.metrics = {"np", "te", "shape_sd", "tca", "ndca"};
    const auto regions = random_polygons(shape, dice);
    const RegionSet set =
        RegionSet::place(regions, map.info(), job.frame(map.info()).bounds).value();
    ASSERT_EQ(run_regions(map, job, set, static_cast<int>(up_to(2))).value().regions,
              run_regions_by_reference(map, job, regions).value().regions)
        << "seed " << seed;
  }
}

TEST(Regions, AResultsTextIsJsonAndComesApartAgain) {
  const ResultDocument result{{{"run", {{"note", "\n],"}}}},
                              {R"({"region":"a\n],"})", R"({"region":"}"})"}};
  EXPECT_EQ(Json::parse(to_text(result.json, result.regions))["regions"][1]["region"], "}");
  const ResultDocument again = parse_result(to_text(result.json, result.regions) + '\n').value();
  EXPECT_EQ(again.json, result.json);
  EXPECT_EQ(again.regions, result.regions);
}

}  // namespace
}  // namespace patchcensus
