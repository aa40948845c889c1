#include "packed/packed_map.h"

#include <gmock/gmock.h>
#include <cmath>
#include <fstream>

#include "packed/write_map.h"
#include "store/files.h"
#include "support/full_census.h"
#include "support/scratch_folder.h"
#include "synth/synth.h"

namespace patchcensus {
namespace {

namespace fs = std::filesystem;

class Packed : public testing::Test {
 protected:
  std::unique_ptr<PackedMap> import(const CellSource& source) {
    const std::string name = fmt::format("{}/", ++imports);
    EXPECT_TRUE(write_packed_map(source, {*store, name}, 2));
    return PackedMap::open(store, name, cache).value();
  }

  static void cut_each_in_half(const fs::path& place) {
    for (const auto& file : fs::directory_iterator(place)) {
      fs::resize_file(file, file.file_size() / 2);
    }
  }

  ScratchFolder folder;
  std::shared_ptr<Store> store = open_store({.location = folder.path()}).value();
  std::shared_ptr<DiskCache> cache;
  int imports = 0;
};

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
      ASSERT_EQ(fast_census(*map, job, 2), expected) << seed << ' ' << to_json(job);
      ASSERT_EQ(run_census(*map, job, 1).value(), expected.totals) << seed << ' ' << to_json(job);
    }
  }
}

TEST_F(Packed, PacksThatOneClassFillsTakeNoRoom) {
  const auto map = import(DrawnMap({2 * pack_side, 3}, std::vector<Code>(2 * pack_side * 3, 9)));
  EXPECT_THAT(store->list("1/").value(), testing::SizeIs(1));
  EXPECT_EQ(map->uniform_code(map->info().rect()), 9);
}

TEST_F(Packed, LandGivesTheSameFromGraphsAsFromCells) {
  const auto source = open_synthetic({"continent", {pack_side + 700, pack_side + 300}}).value();
  const auto map = import(*source);
  ASSERT_TRUE(map->manifest().packs[0].graph);
  for (const Connectivity rule : {Connectivity::four, Connectivity::eight}) {
    for (const char* reclass : {"1=2", "20=10,30=10,40=50,60=nodata,110=80", "10=30,30=10,50=-7"}) {
      const Job job{rule, parse_reclass(reclass).value()};
      EXPECT_EQ(fast_census(*map, job, 4), fast_census(*source, job, 4)) << reclass;
    }
  }
}

TEST_F(Packed, DamageInTheCacheHealsAndDamageInTheStoreIsNamed) {
  cache = std::make_shared<DiskCache>(folder.path() / "cache", 1 << 30);
  const auto map = import(*open_synthetic({"typical", {pack_side + 99, 60}}).value());
  const Totals expected = run_census(*map, {}, 1).value();
  for (const size_t pack : {0, 1}) ASSERT_TRUE(map->prefetch(pack));
  cut_each_in_half(folder.path() / "cache");
  EXPECT_EQ(run_census(*map, {}, 1).value(), expected);

  cut_each_in_half(folder.path() / "1");
  EXPECT_EQ(run_census(*map, {}, 1).value(), expected);
  cut_each_in_half(folder.path() / "cache");
  for (const Job& job : {Job{}, Job{.tile = 100}}) {
    const Error error = run_census(*map, job, 1).error();
    EXPECT_EQ(error.problem, Problem::damaged);
    EXPECT_THAT(error.message, testing::HasSubstr("object 1/"));
  }
}

// A job reads only some of a graph, so a flipped bit is either caught or never looked at.
TEST_F(Packed, NoFlippedBitInAGraphChangesAnAnswer) {
  const auto map = import(*open_synthetic({"dense", {40, 30}}).value());
  const Job job{.reclass = {{20, 10}, {30, 10}, {50, 40}}};
  const Totals expected = run_census(*map, job, 1).value();
  const fs::path file =
      folder.path() / "1" / graph_name(0, map->manifest().packs[0].graph->checksum);
  const std::string whole = read_file(file).value();
  for (size_t at = 0; at < whole.size(); ++at) {
    std::string bytes = whole;
    bytes[at] = static_cast<char>(bytes[at] ^ 1 << at % 8);
    std::ofstream(file, std::ios::binary) << bytes;
    const auto totals = run_census(*map, job, 1);
    ASSERT_TRUE(totals ? *totals == expected : totals.error().problem == Problem::damaged) << at;
  }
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
