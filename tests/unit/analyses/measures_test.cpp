// Takes every declared measure through random maps and tilings, against its plain twin.
#include <gmock/gmock.h>
#include <hwy/targets.h>

#include "analyses/analysis.h"
#include "support/full_census.h"
#include "support/label_cells.h"
#include "support/local_run.h"
#include "support/parquet_file.h"

namespace patchcensus {
namespace {

// The patch table's rows, from any thread and in any order.
class Rows {
 public:
  Rows(const Job& job, const MapInfo& map) : form_(job.table_form(map)) {}

  RegionHooks hooks() {
    return {.patches = [this](const std::string& region, PatchList patches) -> Result<> {
      const std::lock_guard lock(mutex_);
      std::istringstream csv(csv_of(patches, form_, region));
      for (std::string line; std::getline(csv, line);) lines.insert(line);
      return {};
    }};
  }

  std::multiset<std::string> lines;

 private:
  TableForm form_;
  std::mutex mutex_;
};

// Square cells, oblong ones, a piece of the Earth, or a belt all the way round it.
DrawnMap random_map(std::mt19937_64& dice, int64_t side = 30) {
  const auto up_to = [&](int64_t most) { return 1 + static_cast<int64_t>(dice() % most); };
  const Shape shape{up_to(side), up_to(side)};
  const std::vector<Code> codes{1, 2, 300, no_data};
  DrawnMap map = dice() % 2 == 0 ? DrawnMap::random(shape, codes, dice)
                                 : DrawnMap::blocky(shape, up_to(6), 30, codes, dice);
  map.chunk = {up_to(12), up_to(12)};
  const auto top_deg = static_cast<double>(up_to(120) - 30);
  const auto rows = static_cast<double>(shape.rows);
  const int64_t kind = up_to(5);
  map.about.cell = {30, kind == 1 ? 20.0 : 30.0};
  if (kind == 2) map.about.lay_on(on_earth(top_deg, -0.001, 0.002));
  if (kind == 3 && shape.cols > 2) {
    map.about.lay_on(on_earth(top_deg, -50 / rows, 360 / static_cast<double>(shape.cols)));
  }
  return map;
}

Job random_measuring_job(const MapInfo& map, std::mt19937_64& dice) {
  const auto& kinds = all_measures();
  const int cell_m = map.wraps ? 400'000 : map.ground ? 70 : 30;
  Json request = {{"connectivity", dice() % 2 == 0 ? 4 : 8},
                  {"convention", dice() % 2 == 0 ? "fragstats" : "landscapemetrics"},
                  {"tile", 1 + dice() % 12},
                  {"patches", true},
                  {"radius", fmt::format("{}m", (1 + dice() % 6) * (dice() % 8 == 0 ? 1 : cell_m))},
                  {"similarity", {{"1:2", 0.5}}},
                  {"contrast", {{"1:2", 0.3}, {"2:300", 0}}},
                  {"patch_metrics", {dice() % 2 == 0 ? "all" : kinds[dice() % kinds.size()].name}},
                  {"metrics", {dice() % 4 == 0 ? "measures" : "np"}}};
  if (dice() % 4 == 0) request["metrics"].push_back("medians");
  if (dice() % 3 == 0) request["metrics"].push_back("mesh_cbc");
  if (dice() % 8 == 0) request["min_cells"] = 3;
  if (dice() % 3 == 0 || request["patch_metrics"][0] == "group") {
    request["gap"] = fmt::format("{}m", (1 + dice() % 12) * cell_m / 2);
    request["metrics"].insert(request["metrics"].end(), {"mesh", "lpi", "area_sd"});
  }
  Job job = job_from_json(request).value();
  if (dice() % 2 == 0) job.window = random_job(map.shape, dice).window;
  return check_job(job, map) ? job : random_measuring_job(map, dice);
}

// Some have cells exactly on their rims, and some lie off the map.
std::vector<Region> random_discs(const MapInfo& map, std::mt19937_64& dice) {
  const auto near = [&](int64_t side) {
    return 0.5 * static_cast<double>(dice() % (2 * side + 8)) - 2;
  };
  std::vector<Region> points;
  for (const char* name : {"a", "b"}) {
    points.push_back({.name = name, .disc = Disc{{near(map.shape.cols), near(map.shape.rows)}}});
  }
  const double cell_m = map.wraps ? 500'000 : map.ground ? 100 : 30;
  return discs_round(points,
                     {{"near", cell_m}, {"far", cell_m * static_cast<double>(2 + dice() % 12)}},
                     map)
      .value();
}

TEST(Measures, AnyTilingMatchesThePlainTwinsOnEverySimdTarget) {
  const std::vector<int64_t> targets = hwy::SupportedAndGeneratedTargets();
  for (uint64_t seed = 0; seed < 1'500; ++seed) {
    std::mt19937_64 dice(seed);
    const DrawnMap map = random_map(dice);
    const Job job = random_measuring_job(map.info(), dice);
    Rows fast(job, map.info());
    Inputs inputs = inputs_of(map, job);
    inputs.sinks.patches = fast.hooks().patches;
    hwy::SetSupportedTargetsForTest(targets[seed % targets.size()]);
    const Json found = run_locally(inputs, 1 + static_cast<int>(seed % 3)).value().json;
    hwy::SetSupportedTargetsForTest(0);

    Rows plain(job, map.info());
    const Totals totals = run_reference(map, job, plain.hooks().of_region("")).value();
    ASSERT_EQ(fast.lines, plain.lines) << "seed " << seed << ": " << job.request;
    ASSERT_EQ(Json::diff(found, report(totals, job, map.info())), Json::array()) << "seed " << seed;
  }
}

// Most cells then lie deep within a tile, where others may hide them from a seam.
TEST(Measures, ScatteredPatchesFindTheirNearestNeighboursAcrossSeams) {
  for (uint64_t seed = 0; seed < 200; ++seed) {
    std::mt19937_64 dice(seed);
    constexpr int64_t side = 100;
    std::vector<Code> codes(side * side, no_data);
    for (size_t left = 2 + dice() % 150; left > 0; --left) {
      const auto up_to = [&](int64_t most) { return static_cast<int64_t>(dice() % most); };
      const Rect box{up_to(side), up_to(side), 1 + up_to(4), 1 + up_to(4)};
      for (const Rect& cell : tiles_of(intersect(box, {0, 0, side, side}), {1, 1})) {
        codes[cell.row * side + cell.col] = 1;
      }
    }
    DrawnMap map({side, side}, codes);
    map.about.cell = {30, seed % 2 == 0 ? 30.0 : 10.0 * static_cast<double>(1 + dice() % 9)};
    const Job job =
        job_from_json({{"tile", 5 + dice() % 50}, {"patches", true}, {"patch_metrics", {"enn"}}})
            .value();
    Rows fast(job, map.info());
    Inputs inputs = inputs_of(map, job);
    inputs.sinks.patches = fast.hooks().patches;
    ASSERT_TRUE(run_locally(inputs, 1));
    Rows plain(job, map.info());
    ASSERT_TRUE(run_reference(map, job, plain.hooks().of_region("")));
    ASSERT_EQ(fast.lines, plain.lines) << "seed " << seed;
  }
}

// Without a table, the search stops as soon as it knows the distance.
TEST(Measures, DistancesWithoutNamesMatchThePlainTwins) {
  for (uint64_t seed = 0; seed < 100; ++seed) {
    std::mt19937_64 dice(seed);
    const std::vector<Code> codes{1, 1, 1, 2, static_cast<Code>(1 + seed % 3), no_data};
    DrawnMap map =
        DrawnMap::blocky({60, 50}, 1 + static_cast<int64_t>(dice() % 6), 30, codes, dice);
    map.about.cell = {30, 10.0 * static_cast<double>(2 + dice() % 3)};
    const Job job = job_from_json({{"tile", 20 + dice() % 50}, {"metrics", {"enn"}}}).value();
    ASSERT_EQ(Json::diff(run_locally(inputs_of(map, job), 1).value().json,
                         report(run_reference(map, job, {}).value(), job, map.info())),
              Json::array())
        << "seed " << seed;
  }
}

TEST(Measures, EachRegionMatchesThePlainTwins) {
  for (uint64_t seed = 0; seed < 1'200; ++seed) {
    std::mt19937_64 dice(seed);
    const DrawnMap map = random_map(dice);
    Job job = random_measuring_job(map.info(), dice);
    job.names_mesh_cbc &= !job.measures.needs.groups;  // The two are refused together.
    job.region_field = "name";
    const auto regions =
        seed % 3 == 0 ? random_discs(map.info(), dice) : random_polygons(map.info().shape, dice);
    const RegionSet set =
        RegionSet::place(regions, map.info(), job.frame(map.info()).bounds).value();
    Rows fast(job, map.info());
    Rows plain(job, map.info());
    ASSERT_EQ(
        run_regions(map, job, set, 1 + static_cast<int>(seed % 3), fast.hooks()).value().regions,
        run_regions_by_reference(map, job, regions, plain.hooks()).value().regions)
        << "seed " << seed << ": " << job.request;
    ASSERT_EQ(fast.lines, plain.lines) << "seed " << seed;
  }
}

// The rows of all the job's tables, each after its table's name.
std::multiset<std::string> tables_of(Inputs inputs, bool by_verify) {
  std::multiset<std::string> lines;
  std::mutex mutex;
  for (const auto& entry : output_forms(inputs)) {
    const auto take = [&, name = entry.first + ": "](const TableBatch& batch) -> Result<> {
      std::string text;
      append_csv(batch, text);
      std::istringstream csv(text);
      const std::lock_guard lock(mutex);
      for (std::string line; std::getline(csv, line);) lines.insert(name + line);
      return {};
    };
    inputs.outputs[entry.first] = {.form = entry.second, .rows = take};
  }
  const PassListener unwatched = [](const char*, uint64_t) { return ProgressSink(); };
  const auto result =
      by_verify ? analysis_of(inputs.job).verify(inputs, unwatched) : run_locally(inputs, 2);
  EXPECT_TRUE(result) << result.error().message;
  return lines;
}

// With or without other measures, a filter and regions.
TEST(Measures, OutlinesAndLinksMatchThePlainTwins) {
  for (uint64_t seed = 0; seed < 1'000; ++seed) {
    std::mt19937_64 dice(seed);
    DrawnMap map = random_map(dice);
    map.about.transform = {0, 1, 0, 0, 0, 1};
    const Job measuring = random_measuring_job(map.info(), dice);
    Json request = measuring.request;
    request.update({{"polygons", seed % 3 != 0}, {"links", seed % 3 != 1}, {"metrics", {"np"}}});
    if (dice() % 4 != 0) request.erase("patch_metrics");
    if (dice() % 4 == 0) request["min_cells"] = 2 + dice() % 4;
    if (dice() % 4 == 0) request["patch_classes"] = {1, 300};
    if (dice() % 2 == 0) request["reclass"] = {{"2", 1}};  // Its patches have many holes.
    Inputs inputs = inputs_of(map, job_from_json(request).value());
    inputs.job.window = measuring.window;
    if (seed % 4 == 0) {
      inputs.job.region_field = "name";
      inputs.polygons = random_polygons(map.info().shape, dice);
      inputs.regions = std::make_shared<RegionSet>(
          RegionSet::place(inputs.polygons, map.info(), inputs.frame().bounds).value());
    }
    ASSERT_EQ(tables_of(inputs, false), tables_of(inputs, true))
        << "seed " << seed << ": " << request;
  }
}

// There the shortest way bends, so it can pass the cells that hide another in its row and column.
// The patches of the two classes are crowded into a few places, and far from each other elsewhere.
TEST(Measures, NeighboursAndLinksOnTheRoundEarthMatchThePlainTwins) {
  constexpr std::array widths_deg{20.0,  70.0,  170.0, 200.0, 341.3, 358.7,
                                  360.0, 361.1, 364.5, 400.0, 360.0};
  for (uint64_t seed = 0; seed < 440; ++seed) {
    std::mt19937_64 dice(seed);
    const auto up_to = [&](int64_t most) { return static_cast<int64_t>(dice() % most); };
    const Rect all{0, 0, 80, 60};
    std::vector<Code> codes(all.cell_count(), no_data);
    for (int64_t crowds = 2 + up_to(6); crowds > 0; --crowds) {
      const Rect crowd{up_to(all.cols), up_to(all.rows), 1 + up_to(14), 1 + up_to(14)};
      const int64_t tenths = 1 + up_to(12);
      const Code code = up_to(4) == 0 ? 2 : 1;
      for (const Rect& cell : tiles_of(intersect(crowd, all), {1, 1})) {
        if (up_to(10) < tenths) codes[cell.row * all.cols + cell.col] = code;
      }
    }
    DrawnMap map({all.cols, all.rows}, codes);
    const double height_deg = 0.5 * static_cast<double>(1 << up_to(8));
    const double top_deg = seed % 4 == 0 ? 90 : 90 - static_cast<double>(up_to(100));
    const double way = seed % 2 == 0 ? 1 : -1;
    map.about.lay_on(on_earth(way * top_deg, -way * height_deg / 60, widths_deg[seed % 11] / 80));
    map.about.transform = {0, 1, 0, 0, 0, 1};
    Json request{{"tile", 2 + up_to(40)}, {"patches", true}, {"patch_metrics", {"enn"}}};
    if (seed % 5 == 0)
      request.update({{"links", true}, {"radius", fmt::format("{}m", 20'000 * height_deg)}});
    Inputs inputs = inputs_of(map, job_from_json(request).value());
    if (!check_job(inputs.job, map.info())) continue;
    ASSERT_EQ(tables_of(inputs, false), tables_of(inputs, true)) << "seed " << seed;
  }
}

// Cells are so sparse that most groups hang on one pair, which often lies across a seam or a pole.
TEST(Measures, GroupsOfScatteredCellsMatchThePlainTwin) {
  constexpr std::array widths_deg{0.0,   0.0,   0.1,   20.0,  170.0, 200.0,
                                  341.3, 358.7, 360.0, 361.1, 400.0};
  for (uint64_t seed = 0; seed < 1'100; ++seed) {
    std::mt19937_64 dice(seed);
    const auto up_to = [&](int64_t most) { return static_cast<int64_t>(dice() % most); };
    const Rect all{0, 0, 80, 60};
    std::vector<Code> codes(all.cell_count(), no_data);
    const int64_t boxes = 4 << up_to(6);
    for (int64_t left = boxes; left > 0; --left) {
      const Rect box{up_to(all.cols), up_to(all.rows), 1 + up_to(3), 1 + up_to(2) * up_to(9)};
      for (const Rect& cell : tiles_of(intersect(box, all), {1, 1})) {
        codes[cell.row * all.cols + cell.col] = left % 4 == 0 ? 2 : 1;
      }
    }
    DrawnMap map({all.cols, all.rows}, codes);
    map.about.cell = {30, 10.0 * static_cast<double>(1 + up_to(5))};
    if (const double width_deg = widths_deg[seed % 11]; width_deg > 0) {
      const double height_deg = std::min(width_deg, 128.0) / static_cast<double>(1 << up_to(7));
      const double top_deg = seed % 4 == 0 ? 90 : 90 - static_cast<double>(up_to(50));
      const double way = seed % 3 == 0 ? 1 : -1;
      map.about.lay_on(on_earth(way * top_deg, -way * height_deg / 60, width_deg / 80));
    }
    map.about.transform = {0, 1, 0, 0, 0, 1};
    const Ruler ruler(map.info(), map.info().cell);
    const double gap_m =
        ruler.metres(ruler.squared(5, 5 + up_to(50), static_cast<double>(1 + up_to(50)))) /
        std::sqrt(static_cast<double>(boxes) / 4);
    const Json request{
        {"tile", 2 + up_to(80)}, {"patches", true}, {"gap", fmt::format("{:.2f}m", gap_m)}};
    const Inputs inputs = inputs_of(map, job_from_json(request).value());
    ASSERT_EQ(tables_of(inputs, false), tables_of(inputs, true)) << "seed " << seed;
  }
}

// A cell can be nearest to the middle of a far-off upright bar, which has other cells on all four
// sides. The cells are fine enough here for a halo to drop most of its outermost ones.
TEST(Measures, NearestNeighboursOnAFineGlobeMatchThePlainTwins) {
  for (uint64_t seed = 0; seed < 24; ++seed) {
    std::mt19937_64 dice(seed);
    const auto up_to = [&](int64_t most) { return static_cast<int64_t>(dice() % most); };
    constexpr int64_t seam = 256;  // The row of the last merge.
    const Rect all{0, 0, 500, seam + 20};
    std::vector<Code> codes(all.cell_count(), no_data);
    for (Code code = 1; code <= 20; ++code) {
      for (int64_t left = code == 1 ? 300 : 4 + up_to(6); left > 0; --left) {
        const int64_t col = up_to(all.cols);
        Rect box = left > 1 ? Rect{col, seam - 30, 1 + up_to(2), 30} : Rect{col, seam, 1, 1};
        if (code == 1) box = {col, seam - 30 + up_to(50), 1 + up_to(2), 1 + up_to(3)};
        for (const Rect& cell : tiles_of(intersect(box, all), {1, 1})) {
          codes[cell.row * all.cols + cell.col] = code;
        }
      }
    }
    DrawnMap map({all.cols, all.rows}, codes);
    const double step_deg = std::array{0.05, 0.15, 0.2}[seed % 3];
    map.about.lay_on(on_earth(static_cast<double>(90 - up_to(10)), -step_deg, step_deg));
    const Json request{{"tile", 8 << up_to(6)}, {"patches", true}, {"patch_metrics", {"enn"}}};
    const Inputs inputs = inputs_of(map, job_from_json(request).value());
    ASSERT_EQ(tables_of(inputs, false), tables_of(inputs, true)) << "seed " << seed;
  }
}

// The measured columns of the patch that has this many cells.
std::vector<double> values_of(const DrawnMap& map, const Json& request, uint64_t cells) {
  std::vector<double> values;
  const auto keep = [&](PatchList patches) -> Result<> {
    for (size_t i = 0; i < patches.size(); ++i) {
      if (patches[i].area_cells == cells)
        values.assign(patches.row(i).begin(), patches.row(i).end());
    }
    return {};
  };
  Inputs inputs = inputs_of(map, job_from_json(request).value());
  inputs.sinks.patches = [&](const std::string& /*region*/, PatchList some) { return keep(some); };
  EXPECT_TRUE(run_locally(inputs, 1));
  return values;
}

TEST(Measures, APatchAcrossTheAntimeridianHasItsCentroidAndBoxThere) {
  DrawnMap map = DrawnMap::draw({"FFF....F",  //
                                 "........"});
  map.about.lay_on(on_earth(45, -45, 45));
  map.about.transform = {-180, 45, 0, 45, 0, -45};
  EXPECT_THAT(
      values_of(map, {{"patches", true}, {"patch_metrics", {"centroid", "bbox"}}, {"tile", 2}}, 4),
      testing::ElementsAre(-135, 22.5, 135, 0, 315, 45));
}

TEST(Measures, ANearestNeighbourMayLieAcrossTheAntimeridianAndOutsideTheWindow) {
  DrawnMap map = DrawnMap::draw({".FF.....F..."});
  map.about.lay_on(on_earth(1, -2, 30));
  const Json request{{"patches", true}, {"patch_metrics", {"enn"}}, {"window", {1, 0, 8, 1}}};
  constexpr double five_cells_m = 150 * 111'319.5;
  EXPECT_THAT(values_of(map, request, 1),
              testing::ElementsAre(testing::DoubleNear(five_cells_m, 1e5), 2));
}

TEST(Measures, AMapIsPaintedWithAnyOfThemAsThePlainTwinsPaintIt) {
  for (uint64_t seed = 0; seed < 300; ++seed) {
    std::mt19937_64 dice(seed);
    const DrawnMap map = random_map(dice, 90);
    Json request = random_measuring_job(map.info(), dice).request;
    const MeasureKind& kind = all_measures()[seed % all_measures().size()];
    if (!kind.is_one_number()) continue;
    request["labels"] = kind.name;
    if (kind.name == "group") request.emplace("gap", "100m");
    request["metrics"] = {"np"};
    request["tile"] = 8 + dice() % 30;
    request.erase("patch_metrics");
    if (seed % 5 == 0)
      request.update({{"polygons", true}, {"links", true}, {"patch_classes", {1}}});
    Inputs inputs = inputs_of(map, job_from_json(request).value());
    inputs.grain_side = least_block_side;
    const RasterLayout layout = label_layout(inputs.job, map.info(), inputs.block_side());
    LabelCells cells(layout);
    std::mutex mutex;
    inputs.outputs[labels_output] = {.form = layout, .fragments = [&](const RasterFragment& some) {
                                       const std::lock_guard lock(mutex);
                                       cells.add(some);
                                       return Result<>();
                                     }};
    ASSERT_TRUE(run_locally(inputs, 2));
    ASSERT_TRUE(cells == plain_labels(map, inputs.job, layout))
        << "seed " << seed << ": " << request;
  }
}

}  // namespace
}  // namespace patchcensus
