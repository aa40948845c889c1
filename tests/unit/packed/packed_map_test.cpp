#include "packed/packed_map.h"
#include "analyses/census/census_workload.h"

#include <gmock/gmock.h>
#include <cmath>
#include <fstream>

#include "packed/write_map.h"
#include "store/files.h"
#include "store/memory_store.h"
#include "support/full_census.h"
#include "support/local_run.h"
#include "support/scratch_folder.h"
#include "synth/synth.h"

namespace patchcensus {
namespace {

namespace fs = std::filesystem;

class Packed : public testing::Test {
 protected:
  std::unique_ptr<PackedMap> import(const CellSource& source) {
    const std::string name = fmt::format("{}/", ++imports);
    EXPECT_TRUE(
        write_packed_map(source, {.store = *store, .folder = name, .cache = cache.get()}, 2));
    return PackedMap::open(store, name, cache).value();
  }

  static void cut_each_in_half(const fs::path& place) {
    for (const auto& file : fs::directory_iterator(place)) {
      fs::resize_file(file, file.file_size() / 2);
    }
  }

  ScratchFolder folder;
  std::shared_ptr<Store> store = open_store({.location = folder.path()}).value();
  std::shared_ptr<DiskCache> cache = cache_of_folder(folder.path());
  int imports = 0;
};

// A census of a city takes seven times as long as one of farmland, though it has twice the bytes.
TEST_F(Packed, ThePlanExpectsACityToCostSeveralTimesAsMuchAsFarmland) {
  const auto cost_of = [&](const std::string& preset) {
    const Rect pack{0, 0, pack_side, pack_side};
    const auto source = open_synthetic({preset, {pack.cols, pack.rows}}).value();
    return census_work_area(import(*source), pack, {}).cost_of(pack);
  };
  const double farmland = cost_of("typical");
  EXPECT_NEAR(farmland, 1, 0.4);
  EXPECT_GT(cost_of("dense"), 3.5 * farmland);
}

TEST_F(Packed, AnyJobGivesWhatTheSourceGives) {
  for (uint64_t seed = 0; seed < 40; ++seed) {
    std::mt19937_64 dice(seed);
    const auto thin = static_cast<int64_t>(1 + dice() % 40);
    const auto wide = static_cast<int64_t>(1 + dice() % (3 * pack_side));
    const Shape shape = seed % 2 == 0 ? Shape{wide, thin} : Shape{thin, wide};
    DrawnMap source = DrawnMap::random(shape, awkward_codes, dice);
    if (seed % 4 == 0) source.chunk = {shape.cols, 7};
    if (seed % 3 == 0) source.about.cell.height_m = 3;
    const auto map = import(source);
    for (int round = 0; round < 6; ++round) {
      const Job job = random_job(shape, dice);
      const FullCensus expected = plain_census(source, job);
      ASSERT_EQ(fast_census(*map, job, 2), expected) << seed << ' ' << text_of(job);
      ASSERT_EQ(run_census(*map, job, 1).value(), expected.totals) << seed << ' ' << text_of(job);
      const auto unindexed = PackedMap::open(store, map->folder()).value();
      ASSERT_EQ(fast_census(*unindexed, job, 2), expected) << seed << ' ' << text_of(job);
    }
  }
}

TEST_F(Packed, PacksThatOneClassFillsTakeNoRoom) {
  const auto map = import(DrawnMap({2 * pack_side, 3}, std::vector<Code>(2 * pack_side * 3, 9)));
  EXPECT_THAT(store->list("1/").value(), testing::SizeIs(1));
  EXPECT_EQ(map->uniform_code(map->info().rect()), 9);
}

TEST_F(Packed, LandGivesTheSameFromFoldsAsFromCells) {
  const auto source = open_synthetic({"continent", {pack_side + 700, pack_side + 300}}).value();
  const auto map = import(*source);
  for (const std::string& name : objects_of(map->manifest())) {
    fs::remove(folder.path() / map->folder() / name);  // A job that fell back on cells would fail.
  }
  for (const Connectivity rule : {Connectivity::four, Connectivity::eight}) {
    for (const char* reclass : {"1=2", "20=10,30=10,40=50,60=nodata,110=80", "10=30,30=10,50=-7"}) {
      const Job job{rule, parse_reclass(reclass).value()};
      const FullCensus expected = fast_census(*source, job, 4);
      EXPECT_EQ(fast_census(*map, job, 4), expected) << reclass;
      EXPECT_EQ(run_census(*map, job, 4).value(), expected.totals) << reclass;
    }
  }
}

TEST_F(Packed, DamageInTheCacheHealsAndDamageInTheStoreIsNamed) {
  const auto remote = std::make_shared<MemoryStore>();
  ASSERT_TRUE(write_packed_map(*open_synthetic({"typical", {pack_side + 99, 60}}).value(),
                               {*remote, "map/"}, 1));
  // A thread holds on to what it has read, but only for as long as the map is open.
  const auto census = [&](const Job& job) {
    return run_census(*PackedMap::open(remote, "map/", cache, MissingIndex::build).value(), job, 1);
  };
  const Totals expected = census({}).value();
  cut_each_in_half(folder.path() / "index");
  EXPECT_EQ(census({}).value(), expected);

  for (auto& [key, bytes] : remote->contents) {
    if (key.ends_with(".cells")) bytes.resize(bytes.size() / 2);
  }
  EXPECT_EQ(census({}).value(), expected);
  cut_each_in_half(folder.path() / "index");
  for (const Job& job : {Job{}, Job{.tile = 100}}) {
    const Error error = census(job).error();
    EXPECT_EQ(error.problem, Problem::damaged);
    EXPECT_THAT(error.message, testing::HasSubstr("object map/"));
  }
}

TEST_F(Packed, AMarginFetchesOnlyTheBorderOfANeighbouringPack) {
  const auto remote = std::make_shared<MemoryStore>();
  const auto source = open_synthetic({"typical", {2 * pack_side, pack_side}}).value();
  const auto packs = write_packed_map(*source, {*remote, ""}, 2).value().packs;
  const auto map = PackedMap::open(remote, "", cache).value();
  const uint64_t before = bytes_read_by_thread().from_store;
  ASSERT_TRUE(map->add_to_cache(0, PackFile::cells).value());
  ASSERT_TRUE(map->add_to_cache(1, PackFile::border).value());
  EXPECT_LT(packs[1].border_bytes, packs[1].size_bytes / 3);
  const Job job{.edge_depth = 100};
  EXPECT_EQ(Summarizer(*map, job, {}).summarize({0, 0, pack_side, pack_side}).value(),
            Summarizer(*source, job, {}).summarize({0, 0, pack_side, pack_side}).value());
  EXPECT_EQ(bytes_read_by_thread().from_store - before,
            packs[0].size_bytes + packs[1].border_bytes);
}

TEST_F(Packed, NoFlippedBitInAnIndexChangesAnAnswer) {
  const auto map = import(*open_synthetic({"dense", {70, 20}}).value());
  const Job job{.reclass = {{20, 10}, {30, 10}, {50, 40}}};
  const RegionSet squares = RegionSet::grid(66, map->info().rect());
  const auto answers = [&] {
    const auto fresh = PackedMap::open(store, "1/", cache).value();
    return std::pair(run_census(*fresh, job, 1).value(),
                     run_regions(*fresh, job, squares, 1).value().regions);
  };
  const auto expected = answers();
  const fs::path file = cache->path_of("1/" + index_name(0, map->manifest().packs[0]));
  const std::string whole = read_file(file).value();
  for (size_t at = 0; at < whole.size(); at += 1 + at / 1000) {
    std::string bytes = whole;
    bytes[at] = static_cast<char>(bytes[at] ^ 1 << at % 8);
    std::ofstream(file, std::ios::binary) << bytes;
    ASSERT_TRUE(answers() == expected) << at;
  }
}

TEST(DiskCache, DropsWhatWasUsedLongestAgoWhoeverWroteIt) {
  const ScratchFolder folder;
  DiskCache ours(folder.path(), 1000);
  for (const char* key : {"old", "used"}) {
    ASSERT_TRUE(DiskCache(folder.path(), 1000).put(key, std::string(400, 'x')));
    fs::last_write_time(ours.path_of(key),
                        fs::file_time_type::clock::now() - std::chrono::hours(1));
  }
  EXPECT_EQ(ours.size_of("used"), 400);
  ASSERT_TRUE(ours.put("new", std::string(400, 'x')));
  EXPECT_FALSE(ours.size_of("old"));
  EXPECT_TRUE(ours.size_of("used") && ours.size_of("new"));
}

TEST(DiskCache, AFileTakesThePlaceOnlyOfThoseThatAreWantedLess) {
  const ScratchFolder folder;
  DiskCache cache(folder.path(), 1000);
  const std::string bytes(400, 'x');
  cache.want({"map/first", "map/second", "map/third"});
  ASSERT_TRUE(cache.put("map/third", bytes) && cache.put("other", bytes));
  EXPECT_TRUE(cache.put("map/second", bytes));
  EXPECT_TRUE(cache.size_of("map/third") && !cache.size_of("other"));
  EXPECT_FALSE(cache.put("other", bytes));
  EXPECT_TRUE(cache.put("map/first", bytes));
  EXPECT_FALSE(cache.put("map/third", bytes));
  EXPECT_TRUE(cache.size_of("map/first") && cache.size_of("map/second"));
}

TEST(DiskCache, SpareFilesLeaveRoomForWhatTasksKeep) {
  const ScratchFolder folder;
  DiskCache cache(folder.path(), 1200);
  const std::vector<std::string> keys{"first", "second", "third"};
  for (const std::string& key : keys)
    ASSERT_TRUE(cache.put(key, std::string(key == "third" ? 100 : 550, 'x')));
  cache.want(keys);
  EXPECT_FALSE(cache.put("busy", "x"));
  cache.want(keys, /*first_spare=*/1);
  fs::last_write_time(cache.path_of("third"),
                      fs::file_time_type::clock::now() - std::chrono::hours(1));
  EXPECT_TRUE(cache.would_keep("second", 0));
  EXPECT_FALSE(cache.would_keep("third", 0));
  EXPECT_TRUE(cache.put("busy", "x"));
  EXPECT_TRUE(cache.size_of("first") && cache.size_of("second"));
}

TEST(DiskCache, AFileInUseGivesWayOnlyToOneThatIsNotSpare) {
  const ScratchFolder folder;
  DiskCache cache(folder.path(), 1000);
  const std::string bytes(300, 'x');
  cache.want({"needed", "new", "unread", "read"}, /*first_spare=*/1);
  ASSERT_TRUE(cache.put("read", bytes) && cache.put("unread", bytes) && cache.put("busy", bytes));
  ASSERT_TRUE(cache.size_of("read"));
  cache.want({"needed", "new", "unread", "read"},
             /*first_spare=*/1);  // It looks at the disk again.
  EXPECT_FALSE(cache.would_keep("other", bytes.size()) || cache.put("other", bytes));
  EXPECT_TRUE(cache.put("new", bytes));
  EXPECT_TRUE(cache.has("read") && cache.has("busy") && !cache.has("unread"));
  EXPECT_TRUE(cache.put("needed", bytes));
  EXPECT_FALSE(cache.has("busy"));
}

TEST(DiskCache, LeavesOtherFilesInItsFolderAlone) {
  const ScratchFolder folder;
  std::ofstream(folder.path() / "thesis.odt") << std::string(900, 'x');
  DiskCache cache(folder.path(), 1000, "maps/");
  EXPECT_TRUE(cache.put("maps/a", std::string(900, 'x')));
  cache.remove_if([](const std::string& /*key*/) { return true; });
  EXPECT_FALSE(cache.size_of("maps/a"));
  EXPECT_TRUE(fs::exists(folder.path() / "thesis.odt"));
}

// An uploaded one is a stranger's. Its cell size goes into the ledger, whose JSON has no NaN, and a
// reader makes room for a pack before it has seen the object.
TEST(Manifest, RefusesSizesThatNoImportWrites) {
  const Manifest sound{.info = {.shape = {9, 9}, .cell = {.known = false}},
                       .packs = {{.size_bytes = 99}}};
  EXPECT_TRUE(decode_manifest(encode(sound)));

  Manifest forged = sound;
  forged.info.cell.width_m = std::nan("");
  EXPECT_FALSE(decode_manifest(encode(forged)));

  forged = sound;
  forged.packs[0].size_bytes = UINT32_MAX;
  EXPECT_FALSE(decode_manifest(encode(forged)));
}

}  // namespace
}  // namespace patchcensus
