#define HWY_WANT_AVX3_DL  // As the scans do, so that this target is tested too.
#include <gmock/gmock.h>
#include <hwy/targets.h>
#include <cmath>
#include <fstream>

#include "packed/packed_map.h"
#include "packed/write_map.h"
#include "store/memory_store.h"
#include "support/full_census.h"
#include "support/local_run.h"
#include "support/scratch_folder.h"
#include "synth/synth.h"

namespace patchcensus {
namespace {

struct RegionCensus {
  std::vector<std::string> reports;
  std::vector<std::pair<std::string, Patch>> patches;

  bool operator==(const RegionCensus&) const = default;
};

RegionCensus collect_regions(const std::function<Result<ResultDocument>(const RegionHooks&)>& run) {
  RegionCensus census;
  std::mutex mutex;
  const auto keep = [&](const std::string& region, std::span<const Patch> patches) -> Result<> {
    const std::lock_guard lock(mutex);
    for (const Patch& patch : patches) census.patches.emplace_back(region, patch);
    return {};
  };
  census.reports = run({.patches = keep}).value().regions;
  std::ranges::sort(census.patches);
  return census;
}

// From noise to blocks that one class fills.
DrawnMap random_land(Shape shape, std::mt19937_64& dice) {
  const int64_t side = std::array{1, 1, 2, 3, 8, 32, 64, 90}[dice() % 8];
  const uint64_t speck_odds = dice() % 2 == 0 ? 50 : 20'000;
  return DrawnMap::blocky(shape, side, speck_odds, awkward_codes, dice);
}

Ring box_ring(double left, double top, double right, double bottom) {
  return {{left, top}, {right, top}, {right, bottom}, {left, bottom}, {left, top}};
}

// Stars, some with a hole, and boxes whose sides follow the map's blocks or miss them by a cell.
Polygon random_polygon(Shape map, std::mt19937_64& dice) {
  const auto line = [&](int64_t side) {
    return static_cast<double>(dice() % (side / 64 + 1) * 64 + dice() % 4 / 3) - (dice() % 4 == 0);
  };
  const Vertex at{line(map.cols), line(map.rows)};
  const Vertex reach{line(map.cols) + 64, line(map.rows) + 64};
  if (dice() % 3 == 0) return {box_ring(at.x - 64, at.y - 64, at.x + reach.x, at.y + reach.y)};
  Polygon star(1);
  for (int i = 0; i < 9; ++i) {
    const double far = static_cast<double>(40 + dice() % 60) / 100;
    star[0].push_back(
        {at.x + far * reach.x * std::cos(i * 0.69), at.y + far * reach.y * std::sin(i * 0.69)});
  }
  star[0].push_back(star[0].front());
  if (dice() % 2 == 0) star.push_back(box_ring(at.x - 9, at.y - 5, at.x + 7, at.y + 11));
  return star;
}

std::vector<Region> random_regions(Shape map, std::mt19937_64& dice) {
  std::vector<Region> regions(1 + dice() % 4);
  for (Region& region : regions) {
    region.name = std::to_string(&region - regions.data());
    for (size_t parts = 1 + dice() % 2; parts > 0; --parts) {
      region.polygons.push_back(random_polygon(map, dice));
    }
  }
  return regions;
}

class ImportedRegions : public testing::Test {
 protected:
  std::unique_ptr<PackedMap> import(const CellSource& source) {
    const std::string folder = fmt::format("{}/", ++imports);
    store->contents.clear();
    EXPECT_TRUE(
        write_packed_map(source, {.store = *store, .folder = folder, .cache = cache.get()}, 2));
    return PackedMap::open(store, folder, cache).value();
  }

  static void add_chips(const PackedMap& map) {
    for (size_t pack = 0; pack < map.manifest().packs.size(); ++pack) {
      EXPECT_TRUE(map.add_to_cache(pack, PackFile::chips).value());
    }
  }

  // First from the cells, and then from the chips.
  void expect_right(const CellSource& source, std::mt19937_64& dice, int jobs) {
    const auto map = import(source);
    expect_right(*map, source, dice, (jobs + 1) / 2);
    add_chips(*map);
    expect_right(*map, source, dice, jobs);
  }

  static void expect_right(const PackedMap& map, const CellSource& source, std::mt19937_64& dice,
                           int jobs) {
    const MapInfo& info = source.info();
    for (int round = 0; round < jobs; ++round) {
      Job job = random_job(info.shape, dice);
      if (dice() % 2 == 0) job.window.reset();
      const auto regions = random_regions(info.shape, dice);
      const RegionSet set = RegionSet::place(regions, info, job.frame(info).bounds).value();
      const int threads = dice() % 2 == 0 ? 1 : 5;
      const RegionCensus fast =
          collect_regions([&](auto& hooks) { return run_regions(map, job, set, threads, hooks); });
      const RegionCensus plain = collect_regions(
          [&](auto& hooks) { return run_regions_by_reference(source, job, regions, hooks); });
      ASSERT_EQ(fast.reports, plain.reports) << text_of(job);
      ASSERT_TRUE(fast.patches == plain.patches) << text_of(job);
    }
  }

  std::shared_ptr<MemoryStore> store = std::make_shared<MemoryStore>();
  ScratchFolder scratch;
  std::shared_ptr<DiskCache> cache = cache_of_folder(scratch.path());
  int imports = 0;
};

TEST_F(ImportedRegions, AnyRegionsMatchGdalsRasterizerAndThePlainLabeler) {
  const std::vector<int64_t> targets = hwy::SupportedAndGeneratedTargets();
  for (uint64_t seed = 0; seed < 240 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    hwy::SetSupportedTargetsForTest(targets[seed / 6 % targets.size()]);
    std::mt19937_64 dice(seed);
    const auto up_to = [&](int64_t most) { return 1 + static_cast<int64_t>(dice() % most); };
    DrawnMap map = random_land({up_to(270), up_to(270)}, dice);
    if (seed % 3 == 1) map.about.cell.height_m = 3;
    if (seed % 3 == 2) {
      const double step = (seed % 2 == 0 ? 170 : 0.001) / static_cast<double>(map.about.shape.rows);
      ASSERT_TRUE(map.about.lay_on(on_earth(90, -step, 0.01)));
    }
    expect_right(map, dice, 3);
  }
  hwy::SetSupportedTargetsForTest(0);
}

TEST_F(ImportedRegions, RegionsAreRightAcrossPacks) {
  for (uint64_t seed = 0; seed < 12 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 dice(seed);
    const Shape shape = seed % 2 == 0 ? Shape{pack_side + 150, 131} : Shape{131, pack_side + 150};
    DrawnMap map = random_land(shape, dice);
    if (seed % 3 == 2) {
      ASSERT_TRUE(map.about.lay_on(on_earth(60, -0.001, 0.001)));
    }
    expect_right(map, dice, 2);
  }
}

// Large enough that packs are cut into strips, and the strips trimmed.
TEST_F(ImportedRegions, RegionsAreRightInLargeParts) {
  std::mt19937_64 dice(1);
  expect_right(DrawnMap::blocky({2100, 900}, 16, 500, awkward_codes, dice), dice, 4);
}

TEST_F(ImportedRegions, ARegionMayCutAPackThatOneClassFills) {
  std::mt19937_64 dice(1);
  std::vector<Code> codes((pack_side + 70) * 140, 2);
  codes.back() = 1;
  expect_right(DrawnMap({pack_side + 70, 140}, codes), dice, 6);
}

// As in a worker's leaf. Those of `run` have one pack each on so small a map.
TEST_F(ImportedRegions, ALeafMayHoldSeveralPacksThatOneClassFills) {
  const std::vector<Region> regions{{"wedge", {{{{9, 0}, {8'250, 30}, {9, 65}, {9, 0}}}}},
                                    {"box", {{box_ring(4'000, 5, 8'262, 70)}}}};
  const Shape shape{2 * pack_side + 70, 70};
  std::vector<Code> codes(shape.cols * shape.rows, 2);
  codes.back() = 1;
  const DrawnMap land(shape, codes);
  const auto map = import(land);
  for (const Job& job : {Job{}, Job{.reclass = {{2, no_data}}}, Job{.edge_depth = 2}}) {
    const RegionSet set = RegionSet::place(regions, land.info(), land.info().rect()).value();
    std::vector<std::string> entries(set.size());
    RegionSummarizer summarizer(*map, job, set, [&](uint32_t region, std::string entry) {
      entries[region] = std::move(entry);
      return Result<>();
    });
    ASSERT_TRUE(summarizer.summarize(set.bounds(), set.placed_polygons()));
    EXPECT_EQ(entries, run_regions_by_reference(land, job, regions, {}).value().regions);
  }
}

TEST_F(ImportedRegions, ChipsNeedNoCellsAndDamagedOnesAreDropped) {
  std::mt19937_64 dice(1);
  const DrawnMap land = DrawnMap::blocky({200, 150}, 8, 50, awkward_codes, dice);
  const auto map = import(land);
  const auto census = [&](const Job& job) {
    const auto opened = PackedMap::open(store, map->folder(), cache).value();
    const RegionSet grid = RegionSet::grid(70, job.frame(land.info()).bounds);
    return job.window ? run_census(*opened, job, 1).map([](auto totals) { return totals.digest; })
                      : run_regions(*opened, job, grid, 1, {}).map([](auto result) {
                          return checksum(result.regions.back());
                        });
  };
  const std::array jobs{Job{}, Job{.window = Rect{3, 5, 150, 140}}};
  const std::array right{census(jobs[0]).value(), census(jobs[1]).value()};
  add_chips(*map);
  auto cells = store->contents.extract(map->key_of(0));
  for (const size_t i : {0, 1}) EXPECT_EQ(census(jobs[i]).value(), right[i]);
  store->contents.insert(std::move(cells));

  const std::string key = map->key_of(0, PackFile::chips);
  const uint64_t size_bytes = cache->size_of(key).value();
  for (const uint64_t at : {uint64_t{0}, uint64_t{12}, size_bytes / 2, size_bytes - 1}) {
    std::fstream file(cache->path_of(key));
    const int byte = file.seekg(static_cast<std::streamoff>(at)).peek();
    file.seekp(static_cast<std::streamoff>(at)).put(static_cast<char>(byte ^ 1)).flush();
    EXPECT_EQ(census(jobs[0]).value(), right[0]);
    EXPECT_FALSE(map->has_cached(0, PackFile::chips));
    add_chips(*map);
  }
}

TEST_F(ImportedRegions, ChipsAreWantedWhileRegionsMostlyCutPacks) {
  std::mt19937_64 dice(1);
  const auto map = import(DrawnMap::blocky({1024, 1024}, 64, 20'000, awkward_codes, dice));
  const auto wants_after = [&](int packs, Coverage coverage) {
    for (int i = 0; i < 16 * packs; ++i) map->note_region_in(map->info().rect(), coverage);
    return map->wants_chips();
  };
  EXPECT_FALSE(wants_after(1, Coverage::some));
  EXPECT_TRUE(wants_after(2, Coverage::some));
  EXPECT_FALSE(wants_after(1000, Coverage::all));
  EXPECT_TRUE(wants_after(70, Coverage::some));
}

TEST_F(ImportedRegions, TheMostClassesFitOneBlock) {
  std::mt19937_64 dice(1);
  std::vector<Code> codes(size_t{130} * 130);
  for (size_t i = 0; i < codes.size(); ++i) {
    const auto code = static_cast<Code>(i / 130 % 64 / 4 * 16 + i % 130 % 64 / 4);
    codes[i] = code == 77 ? no_data : code;
  }
  expect_right(DrawnMap({130, 130}, codes), dice, 4);
}

}  // namespace
}  // namespace patchcensus
