// Whatever a process remembers, each answer must be the plain labeler's.
#include <gmock/gmock.h>
#include <fstream>

#include "analyses/regions/across_borders.h"
#include "base/memo.h"
#include "census/landmarks.h"
#include "census/reuse.h"
#include "packed/chores.h"
#include "packed/write_map.h"
#include "store/memory_store.h"
#include "support/full_census.h"
#include "support/local_run.h"
#include "support/scratch_folder.h"

namespace patchcensus {
namespace {

using Dice = std::mt19937_64;

enum class Grid { square, oblong, degrees, round_the_earth };

// Class 1 is so common that some of its patches wind far.
DrawnMap random_land(Shape shape, Grid grid, Dice& dice) {
  constexpr int64_t side = 13;
  const int64_t across = divide_up(shape.cols, side);
  std::vector<Code> blocks(across * divide_up(shape.rows, side));
  for (Code& code : blocks) code = std::array<Code, 8>{1, 1, 1, 1, 2, 3, 4, no_data}[dice() % 8];
  std::vector<Code> codes;
  for (int64_t row = 0; row < shape.rows; ++row) {
    for (int64_t col = 0; col < shape.cols; ++col) {
      codes.push_back(blocks[row / side * across + col / side]);
    }
  }
  DrawnMap land(shape, codes);
  if (grid == Grid::oblong) land.about.cell.height_m = 3;
  if (grid == Grid::degrees) land.about.lay_on(on_earth(60, -0.01, 0.01));
  if (grid == Grid::round_the_earth) {
    land.about.lay_on(on_earth(60, -0.01, 360 / static_cast<double>(shape.cols)));
  }
  return land;
}

// A box whose corners lie up to `shake` cells further in.
Region region_in(const Rect& box, uint64_t shake, Dice& dice) {
  const auto in = [&](int64_t line, int way) {
    return static_cast<double>(line) + way * static_cast<double>(dice() % shake);
  };
  Ring ring{{in(box.col, 1), in(box.row, 1)},
            {in(box.end_col(), -1), in(box.row, 1)},
            {in(box.end_col(), -1), in(box.end_row(), -1)},
            {in(box.col, 1), in(box.end_row(), -1)}};
  ring.push_back(ring.front());
  return {"place", {{ring}}};
}

class Remembered : public testing::Test {
 protected:
  // Each map replaces the last, in the same folder and with the same cache.
  void import(Shape shape, Grid grid) {
    land.emplace(random_land(shape, grid, dice));
    store->contents.clear();
    ASSERT_TRUE(write_packed_map(*land, {.store = *store, .cache = cache.get()}, 1));
    map = PackedMap::open(store, "", cache, MissingIndex::build).value();
    map->join_worker({.chores = chores});
  }

  // Returns how many cells were reused.
  uint64_t expect_right(const Job& job, const std::vector<Region>& regions = {}, int times = 1) {
    const uint64_t before = cells_reused_by_process;
    if (regions.empty()) {
      const Totals right = run_reference(*land, job, {}).value();
      while (times-- > 0) EXPECT_TRUE(run_census(*map, job, 1).value() == right) << text_of(job);
    } else {
      const RegionSet set(regions, job.frame(map->info()).bounds);
      const auto right = run_regions_by_reference(*land, job, regions, {}).value().regions;
      while (times-- > 0) EXPECT_EQ(run_regions(*map, job, set, 1).value().regions, right);
    }
    return cells_reused_by_process - before;
  }

  Inputs query(const Job& job, const RegionSet& set) {
    Inputs inputs = inputs_of(*map, job);
    inputs.regions = borrowed(set);
    inputs.is_query = true;
    return inputs;
  }

  static Outcome in_parts(const Inputs& inputs) {
    Outcome outcome{.next_pass = ""};
    while (outcome.next_pass) outcome = in_two_tasks(inputs, *outcome.next_pass);
    return outcome;
  }

  // As workers would do it, so that the answers are written and read.
  static Outcome in_two_tasks(const Inputs& inputs, const std::string& carried) {
    const auto pass = pass_of_query_across_borders(inputs, carried).value();
    const Rect all = pass->work_area({}).bounds;
    const Rect first = intersect(all, tile_at(all.col, all.row, {pack_side, pack_side}));
    std::vector<Part> parts{{{first}}};
    const Rect rest = first.cols < all.cols ? Rect{first.end_col(), 0, INT32_MAX, INT32_MAX}
                                            : Rect{0, first.end_row(), INT32_MAX, INT32_MAX};
    if (first != all) parts.push_back({.branch = {intersect(rest, all)}, .merges_after = 1});
    std::vector<std::string> answers;
    answers.reserve(parts.size());
    LeafWatch watch;
    for (const Part& part : parts) {
      answers.push_back(pass->run_leaf(part.branch.rect, watch).value().bytes);
    }
    return pass->conclude(pass->combine(parts, answers).value().bytes).value();
  }

  Dice dice;
  std::shared_ptr<MemoryStore> store = std::make_shared<MemoryStore>();
  ScratchFolder scratch;
  std::shared_ptr<DiskCache> cache = cache_of_folder(scratch.path());
  std::shared_ptr<Chores> chores = std::make_shared<Chores>();
  std::optional<DrawnMap> land;
  std::shared_ptr<PackedMap> map;
};

void forget_all() {
  const uint64_t budget_bytes = process_memo().budget_bytes();
  process_memo().set_budget(0);
  process_memo().set_budget(budget_bytes);
}

// Each differs from the first in one detail.
std::vector<Job> like_jobs() {
  std::vector<Job> jobs;
  for (const char* text : {
           R"({})",
           R"({"connectivity": 4})",
           R"({"reclass": {"2": 1}})",
           R"({"reclass": {"2": 5}})",
           R"({"reclass": {"2": null}})",
           R"({"reclass": {"2": "background"}})",
           R"({"reclass": {"2..3": 1}})",
           R"({"convention": "landscapemetrics"})",
           R"({"count_boundary": true})",
           R"({"edge_depth": 1})",
           R"({"metrics": ["default", "contig_mn"]})",
       }) {
    jobs.push_back(job_from_json(Json::parse(text)).value());
  }
  return jobs;
}

TEST_F(Remembered, JobsThatDifferInOneDetailAndMapsThatReplaceEachOtherShareNothingWrong) {
  for (const Grid grid : {Grid::square, Grid::square, Grid::oblong, Grid::degrees}) {
    import({1030, 1030}, grid);
    EXPECT_TRUE(grid == Grid::square || map->add_to_cache(0, PackFile::chips).value());
    const std::vector regions{region_in({0, 0, 1030, 1030}, 100, dice)};
    for (Job job : like_jobs()) {
      SCOPED_TRACE(job.request.dump());
      const bool may_reuse = job.uses_index();
      EXPECT_EQ(expect_right(job, {}, 3) > 0, may_reuse);
      EXPECT_EQ(expect_right(job, regions, 2) > 0, may_reuse);
      for (const Rect& window :
           {Rect{3, 5, 800, 790}, {256, 256, 512, 512}, {250, 200, 600, 640}}) {
        job.window = window;
        expect_right(job);
      }
    }
  }
}

TEST_F(Remembered, NewShapesUnderAKnownReclassLabelOnlyTheirBorders) {
  import({1030, 1030}, Grid::degrees);
  const Job job{.reclass = {{3, 1}}};
  const auto reused = [&] { return expect_right(job, {region_in({0, 0, 1024, 1024}, 200, dice)}); };
  for (int i = 0; i < 3; ++i) EXPECT_EQ(reused(), 0);
  for (int i = 0; i < 3; ++i) EXPECT_GE(reused(), 512 * 512);
  forget_all();
  EXPECT_EQ(reused(), 0);
  EXPECT_GE(reused(), 512 * 512);
}

TEST_F(Remembered, ARegionThatIsReplacedByOneOfTheSameBoxAndAreaIsCountedAnew) {
  import({1030, 1030}, Grid::square);
  for (int64_t col = 20; col < 1000; col += 97) {
    Region region = region_in({2, 2, 1020, 1020}, 1, dice);
    region.polygons[0].push_back(region_in({col, 500, 1, 1}, 1, dice).polygons[0][0]);
    EXPECT_GT(expect_right({}, {region}, 2), 0);
  }
}

TEST_F(Remembered, AnOptionThatTheKeyDoesNotKnowSharesNothing) {
  import({1030, 1030}, Grid::square);
  EXPECT_GT(expect_right({}, {}, 3), 0);
  EXPECT_EQ(expect_right({.request = {{"to_come", 1}}}), 0);
  EXPECT_EQ(expect_right({.request = {{"no_reuse", true}}}, {}, 3), 0);
}

TEST_F(Remembered, AShapeThatKeepsComingGetsFoldsForAnyReclassAndDamagedOnesAreDropped) {
  const std::vector regions{region_in({0, 0, 1000, 1000}, 200, dice)};
  for (const Grid grid : {Grid::square, Grid::square, Grid::oblong, Grid::degrees}) {
    import({1030, 1030}, grid);
    Code fresh = 10;
    const auto reused = [&](const std::vector<Region>& some) {
      Job job = like_jobs()[dice() % 9];
      job.reclass.singles[4] = ++fresh;
      const uint64_t cells = expect_right(job, some);
      while (const auto chore = chores->take()) {
        chore->work();
        chores->on_done(chore->name);
      }
      return cells;
    };
    for (int i = 0; i < 8; ++i) EXPECT_EQ(reused(regions), 0);
    for (int i = 0; i < 6; ++i) EXPECT_GT(reused(regions), 0);
    std::vector pierced = regions;
    pierced[0].polygons[0].push_back(region_in({500, 500, 1, 1}, 1, dice).polygons[0][0]);
    EXPECT_EQ(reused(pierced), 0);

    for (const auto& entry : std::filesystem::recursive_directory_iterator(scratch.path())) {
      if (!entry.path().filename().string().starts_with("part-")) continue;
      std::fstream file(entry.path());
      const int byte = file.seekg(20).peek();
      file.seekp(20).put(static_cast<char>(byte ^ 1));
    }
    for (int i = 0; i < 8; ++i) EXPECT_EQ(reused(regions), 0);
    EXPECT_GT(reused(regions), 0);
  }
}

TEST_F(Remembered, WholeSizesAreTheSameByEveryWay) {
  for (uint64_t seed = 0; seed < 8 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    dice.seed(seed);
    const bool is_tall = seed / 4 == 1;
    const auto turned = [&](const Rect& r) {
      return is_tall ? Rect{r.row, r.col, r.rows, r.cols} : r;
    };
    const Rect all = turned({0, 0, pack_side + 700, 300});
    import({all.cols, all.rows}, static_cast<Grid>(seed % 4));
    for (const int64_t col : {0, 2000, 4070, 4740}) {
      Job job = like_jobs()[dice() % 7];
      job.metrics = {"mesh_cbc"};
      job.names_mesh_cbc = true;
      job.region_field = "name";
      if (dice() % 3 == 0) job.window = turned({5, 7, 4780, 280});
      const auto row = static_cast<int64_t>(dice() % 250);
      std::vector regions{region_in(turned({col, row, 56, 50}), col % 4740 == 0 ? 1 : 20, dice)};
      if (col == 2000) regions.push_back(region_in(turned({900, -9, 2300, 400}), 5, dice));
      const RegionSet set(regions, job.frame(map->info()).bounds);
      const auto right = run_regions_by_reference(*land, job, regions, {}).value().regions;
      EXPECT_EQ(run_regions(*map, job, set, 2).value().regions, right);

      Inputs inputs = query(job, set);
      EXPECT_THAT(in_parts(inputs).entries.inline_texts().value(),
                  testing::UnorderedElementsAreArray(right));
      EXPECT_EQ(run_locally(inputs, 1).value().regions, right);
      const Outcome found = in_two_tasks(
          inputs, asking_for_landmarks(inputs.frame().bounds, col == 0 ? all : set.bounds()));
      inputs.landmarks = landmarks_for(set.bounds(), found.layers.front().document);
      EXPECT_EQ(run_locally(inputs, 1).value().regions, right);
    }
  }
}

TEST_F(Remembered, ALargeRegionsBorderIsWeighedFromEitherSideAndThenRemembered) {
  for (uint64_t seed = 0; seed < 8 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    dice.seed(seed);
    const auto turned = [&](const Rect& r) {
      return seed / 4 == 1 ? Rect{r.row, r.col, r.rows, r.cols} : r;
    };
    const Rect all = turned({0, 0, 3 * pack_side, 140});
    import({all.cols, all.rows}, static_cast<Grid>(seed % 4));
    for (const Rect& box : {Rect{500, -99, 11'000, 400}, Rect{3000, -99, 4500, 400},
                            Rect{-99, -99, 9000, 400}, Rect{10, 10, 5000, 120}}) {
      Job job = like_jobs()[dice() % 7];
      job.metrics = {"mesh_cbc"};
      job.names_mesh_cbc = true;
      job.region_field = "name";
      std::vector regions{region_in(turned(box), 50, dice)};
      regions[0].polygons[0].push_back(
          region_in(turned({3500, 62, 90, 16}), 3, dice).polygons[0][0]);
      std::vector<uint64_t> reused;
      for (int times = 0; times < 2; ++times) {
        const RegionSet set(regions, all);
        const Inputs inputs = query(job, set);
        Weigher weigher(*map, job, &set, {});
        const Rect cut = turned({box.col < 0 ? 2 * pack_side : 0, 0, pack_side, 140});
        const uint64_t before = cells_reused_by_process;
        ASSERT_TRUE(weigher.weigh(cut, set.placed_polygons()));
        reused.push_back(cells_reused_by_process - before);
        const auto right = run_regions_by_reference(*land, job, regions, {}).value().regions;
        EXPECT_THAT(in_parts(inputs).entries.inline_texts().value(),
                    testing::UnorderedElementsAreArray(right));
        EXPECT_EQ(run_regions(*map, job, set, 2).value().regions, right);
        regions.insert(regions.begin(), region_in({-90, -90, 9, 9}, 1, dice));  // Renumbers it.
      }
      EXPECT_EQ(reused.back(), pack_side * 140);
    }
  }
}

TEST_F(Remembered, WithoutLandmarksPatchesAreFollowedOnlyAsFarAsTheyReach) {
  import({30 * pack_side, 130}, Grid::degrees);
  const auto job_with = [](const char* reclass) {
    return job_from_json({{"metrics", {"mesh_cbc"}},
                          {"region_field", "name"},
                          {"reclass", Json::parse(reclass)}})
        .value();
  };
  const std::vector regions{region_in({9 * pack_side + 2, 5, 90, 120}, 2, dice)};
  const RegionSet set(regions, map->info().rect());
  const auto widths_of_passes = [&](const Job& job) {
    const Inputs inputs = query(job, set);
    std::vector<int64_t> packs;
    Outcome outcome{.next_pass = ""};
    while (const auto carried = outcome.next_pass) {
      const auto pass = pass_of_query_across_borders(inputs, *carried).value();
      packs.push_back(pass->work_area({}).bounds.cols / pack_side);
      outcome = in_two_tasks(inputs, *carried);
    }
    EXPECT_EQ(outcome.entries.inline_texts().value(),
              run_regions_by_reference(*land, job, regions, {}).value().regions);
    return packs;
  };
  EXPECT_THAT(widths_of_passes(job_with(R"({"1": null})")), testing::ElementsAre(1, 5, 0));
  EXPECT_THAT(widths_of_passes(job_with(R"({"2..4": 1})")), testing::ElementsAre(1, 5, 30, 0));
}

TEST_F(Remembered, WithLandmarksASmallRegionNeedsNoOtherPack) {
  import({pack_side + 700, 300}, Grid::square);
  const Job job = job_from_json(Json::parse(R"({"metrics": ["mesh_cbc"], "region_field": "name",
                                                "reclass": {"2..4": 1}})"))
                      .value();
  const std::vector regions{region_in({3000, 100, 90, 90}, 9, dice)};
  const RegionSet set(regions, map->info().rect());
  const Outcome found =
      in_two_tasks(query(job, set), asking_for_landmarks(map->info().rect(), set.bounds()));
  store->contents.erase(map->key_of(1));
  map = PackedMap::open(store, "").value();
  Inputs inputs = query(job, set);
  EXPECT_FALSE(run_locally(inputs, 1));
  inputs.landmarks = found.layers.front().document;
  EXPECT_EQ(run_locally(inputs, 1).value().regions,
            run_regions_by_reference(*land, job, regions, {}).value().regions);
}

}  // namespace
}  // namespace patchcensus
