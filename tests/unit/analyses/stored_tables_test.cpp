// Stored tables give what the plain labeler does, or else nothing.
#include "support/stored_tables.h"

#include <gmock/gmock.h>

#include "analyses/tables/large_regions.h"
#include "census/run_reference.h"
#include "packed/write_map.h"
#include "reference/plain_namer.h"
#include "regions/masked_source.h"
#include "store/memory_store.h"
#include "support/full_census.h"
#include "tables/reader.h"

namespace patchcensus {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr tables::BuildSettings deep_tree{
    .square_side = 16, .tile_side = 8, .takes_any_size = true};

class IndexedLand {
 public:
  explicit IndexedLand(DrawnMap drawn, const std::string& folder = "maps/a/")
      : land(std::move(drawn)) {
    EXPECT_TRUE(write_packed_map(land, {.store = *store, .folder = folder}, 1));
    map = PackedMap::open(store, folder).value();
    bad_derived_of_thread.clear();
  }

  void build(const tables::BuildSettings& settings = deep_tree,
             const std::vector<Region>& regions = {}, const Json& legends = Json::array()) {
    const auto built = build_tables(store, map, settings, regions, legends);
    ASSERT_TRUE(built) << built.error().message;
    derived = *built;
  }

  [[nodiscard]] std::optional<tables::StoredTables> open(const Job& job) const {
    return tables::StoredTables::open(*store, {&derived, 1}, *map, job.reclass, job.connectivity);
  }

  [[nodiscard]] std::optional<Totals> look_up(const Job& job, size_t landscape = 0) const {
    const auto stored = open(job);
    auto found = stored ? std::move(stored->totals_of({{landscape}}).front()) : std::nullopt;
    return found ? std::optional(std::move(found->totals)) : std::nullopt;
  }

  [[nodiscard]] Totals plainly(const Job& job) const { return plain_census(*map, job).totals; }

  std::string& object(const std::string& name) { return store->contents.at(derived.folder + name); }

  DrawnMap land;
  std::shared_ptr<MemoryStore> store = std::make_shared<MemoryStore>();
  std::shared_ptr<const PackedMap> map;
  Derived derived;
};

// In square cells, oblong ones, degrees, or degrees all round the Earth.
DrawnMap land_of_any_kind(const std::vector<Code>& palette, std::mt19937_64& dice) {
  const Shape shape{1 + static_cast<int64_t>(dice() % 110), 1 + static_cast<int64_t>(dice() % 90)};
  DrawnMap land = dice() % 2 == 0 ? DrawnMap::random(shape, palette, dice)
                                  : DrawnMap::blocky(shape, 1 + static_cast<int64_t>(dice() % 9), 9,
                                                     palette, dice);
  const uint64_t kind = dice() % 4;
  land.about.cell = {30, kind == 1 ? 20.0 : 30.0};
  const double col_step = kind == 3 ? 360.0 / static_cast<double>(shape.cols) : 0.01;
  if (kind >= 2) land.about.lay_on(on_earth(61, -0.5, col_step));
  return land;
}

Job any_legend(std::span<const Code> classes, std::mt19937_64& dice) {
  Job job{.connectivity = dice() % 2 == 0 ? Connectivity::four : Connectivity::eight};
  std::vector<Code> targets{no_data, background_code, 0, 1, 2, 15};
  targets.insert(targets.end(), classes.begin(), classes.end());
  std::ranges::shuffle(targets, dice);
  targets.resize(1 + dice() % targets.size());
  for (const Code code : classes) {
    if (dice() % 5 != 0) job.reclass.singles[code] = targets[dice() % targets.size()];
  }
  return job;
}

DrawnMap speckled(size_t classes, uint64_t seed) {
  std::mt19937_64 dice(seed);
  std::vector<Code> codes;
  for (size_t i = 0; i < 50 * 40; ++i) {
    const bool copies = i >= 50 && dice() % 4 != 0;
    codes.push_back(copies ? codes[i - (dice() % 2 == 0 ? 1 : 50)]
                           : static_cast<Code>(101 + (i < classes ? i : dice() % classes)));
  }
  DrawnMap land({50, 40}, codes);
  land.about.cell = {30, 30};
  return land;
}

TEST(StoredTables, GiveThePlainCensusOfTheWholeMapUnderAnyLegend) {
  for (uint64_t seed = 0; seed < 120; ++seed) {
    std::mt19937_64 dice(seed);
    IndexedLand indexed(land_of_any_kind({1, 0, 20, 255, 256, min_code, max_code, no_data}, dice));
    indexed.build(
        {.square_side = 8 << dice() % 4, .tile_side = 4 << dice() % 4, .takes_any_size = true});
    const std::vector<Code>& classes = indexed.map->manifest().classes;
    for (int i = 0; i < 10 && !classes.empty(); ++i) {
      const Job job = any_legend(classes, dice);
      ASSERT_EQ(indexed.look_up(job), indexed.plainly(job)) << seed << ": " << text_of(job);
    }
    EXPECT_THAT(bad_derived_of_thread, IsEmpty());
  }
}

TEST(StoredTables, GiveThePlainCensusOfEachRegionUnderAnyLegend) {
  for (uint64_t seed = 0; seed < 80; ++seed) {
    std::mt19937_64 dice(seed);
    IndexedLand indexed(land_of_any_kind({1, 2, 30, 40, no_data}, dice));
    const MapInfo& info = indexed.map->info();
    const std::vector<Code>& classes = indexed.map->manifest().classes;
    if (classes.empty()) continue;
    const std::vector<Region> regions = random_polygons(info.shape, dice);
    indexed.build({.square_side = 4 << dice() % 3, .tile_side = 8, .takes_any_size = true},
                  regions);
    const RegionSet set(regions, info.rect());
    for (const auto polygons : tables::regions_with_polygons(set)) {
      Job job = any_legend(classes, dice);
      job.extent = set.box_of(polygons.front().region);
      const auto stored = indexed.open(job).value();
      const auto& all = stored.head().landscapes;
      const size_t landscape = std::ranges::find(all, tables::outline_of(set, polygons),
                                                 &tables::TabledLandscape::outline) -
                               all.begin();
      ASSERT_LT(landscape, all.size());
      const auto found = stored.totals_of({{landscape}}).front().value();
      const Mask mask(set, polygons, *job.extent);
      EXPECT_EQ(found.cells_inside, mask.cells_in(*job.extent)) << seed;
      ASSERT_EQ(found.totals,
                plain_census(MaskedSource(*indexed.map, mask, job.reclass), job).totals)
          << seed << ": " << text_of(job);
    }
  }
}

// The whole patch of each cell, by the plain labeler. No-data has an empty one.
std::vector<Patch> whole_patch_of_each_cell(const CellSource& map, const Job& job) {
  std::map<Place, Patch> patches;
  for (const Patch& patch : plain_census(map, job).patches) patches[patch.first] = patch;
  std::vector<Patch> wholes;
  PlainNamer namer(job.frame(map.info()));
  for (const bool is_named : {false, true}) {
    EXPECT_TRUE(for_each_row(map, job, [&](const std::vector<Code>& codes) {
      const std::vector<Place> names = namer.add_row(codes);
      for (size_t x = 0; is_named && x < codes.size(); ++x)
        wholes.push_back(is_class(codes[x]) ? patches.at(names[x]) : Patch());
      return Result<>();
    }));
  }
  return wholes;
}

TEST(StoredTables, GiveTheWholePatchesOnEachPacksRimUnderAnyLegend) {
  size_t compared = 0;
  for (uint64_t seed = 0; seed < 80; ++seed) {
    std::mt19937_64 dice(seed);
    const bool has_many = seed % 8 == 0;
    IndexedLand indexed(has_many ? speckled(14, seed)
                                 : land_of_any_kind({1, 2, 30, 40, 50, no_data}, dice));
    indexed.build(
        {.square_side = 8 << dice() % 3, .tile_side = 8, .takes_any_size = true, .pack_side = 8});
    const MapInfo& info = indexed.map->info();
    if (indexed.map->uniform_code(info.rect()) || std::max(info.shape.cols, info.shape.rows) <= 8)
      continue;
    Job job = any_legend(has_many ? std::vector<Code>() : indexed.map->manifest().classes, dice);
    std::erase_if(job.reclass.singles,
                  [](const auto& rule) { return rule.second == background_code; });
    const auto stored = indexed.open(job).value();
    ASSERT_TRUE(stored.head().has_whole_sizes.front()) << seed;
    const std::vector<Patch> wholes = whole_patch_of_each_cell(*indexed.map, job);
    for (const Summary& pack :
         stored.wholes_on_rims(tiles_of(info.rect(), {8, 8}), job.frame(info))) {
      for (const Side side : all_sides) {
        int64_t col = side == east ? pack.rect.end_col() - 1 : pack.rect.col;
        int64_t row = side == south ? pack.rect.end_row() - 1 : pack.rect.row;
        for (const auto [length, patch] : pack.rims[side]) {
          ASSERT_EQ(patch == no_patch ? Patch() : pack.open[patch],
                    wholes[row * info.shape.cols + col])
              << seed;
          (is_upright(side) ? row : col) += length;
          ++compared;
        }
      }
    }
    EXPECT_THAT(bad_derived_of_thread, IsEmpty());
  }
  EXPECT_GT(compared, 10'000);
}

TEST(StoredTables, HaveEverySetOfElevenClassesButNotOfTwelve) {
  std::mt19937_64 dice(1);
  for (const size_t classes : {11, 12}) {
    IndexedLand indexed(speckled(classes, classes));
    indexed.build({.square_side = 32, .tile_side = 16, .takes_any_size = true});
    ASSERT_EQ(indexed.map->manifest().classes.size(), classes);
    const Job merged{.reclass = {{101, 102}}};
    EXPECT_EQ(indexed.look_up(merged).has_value(), classes == 11);
    EXPECT_EQ(indexed.look_up({}), indexed.plainly({}));
    for (int i = 0; i < 100 && classes == 11; ++i) {
      const Job job = any_legend(indexed.map->manifest().classes, dice);
      ASSERT_EQ(indexed.look_up(job), indexed.plainly(job)) << text_of(job);
    }
  }
}

TEST(StoredTables, OfManyClassesHaveEachAloneAndAnyMergingOfDeclaredGroups) {
  IndexedLand indexed(speckled(30, 1));
  const Json few{{"reclass", {{"101..110", 1}, {"111..115", 2}, {"116", 300}, {"*", nullptr}}}};
  const Json many{{"reclass", {{"101", 130}, {"102", 129}}}};
  indexed.build(deep_tree, {}, Json::array({few, many}));
  const auto answers = [&](std::string_view reclass, Connectivity rule) {
    const Job job{.connectivity = rule, .reclass = parse_reclass(reclass).value()};
    const auto found = indexed.look_up(job);
    EXPECT_TRUE(!found || *found == indexed.plainly(job)) << reclass;
    return found.has_value();
  };
  for (const Connectivity rule : {Connectivity::four, Connectivity::eight}) {
    EXPECT_TRUE(answers("101..110=1,111..115=2,116=300,*=nodata", rule));
    EXPECT_TRUE(answers("101..115=7,*=0", rule));
    EXPECT_TRUE(answers("101..110=1,120=background,121=3,122=nodata", rule));
    EXPECT_TRUE(answers("101=130,102=129", rule));
    EXPECT_TRUE(answers("101=130", rule));
    EXPECT_FALSE(answers("101=129", rule));
    EXPECT_FALSE(answers("101..109=1,*=0", rule));
  }
  EXPECT_THAT(bad_derived_of_thread, IsEmpty());
}

TEST(StoredTables, GiveNothingForACodeWhoseDigestTheyLack) {
  IndexedLand indexed(speckled(4, 1));
  const Job job{.reclass = {{101, 4321}}};
  indexed.build();
  EXPECT_FALSE(indexed.look_up(job));
  EXPECT_THAT(bad_derived_of_thread, IsEmpty());
  indexed.build(deep_tree, {}, Json::array({{{"reclass", {{"103", 4321}}}}}));
  EXPECT_EQ(indexed.look_up(job), indexed.plainly(job));
}

TEST(StoredTables, OfNoiseInElevenClassesAreGivenUpWithinATasksMemory) {
  for (const size_t speck : {1, 3}) {
    std::vector<Code> codes;
    for (size_t i = 0; i < size_t{1024} * 1024; ++i)
      codes.push_back(
          static_cast<Code>(digest_round(i / 1024 / speck * 1024 + i % 1024 / speck) % 11));
    IndexedLand indexed(DrawnMap({1024, 1024}, codes));
    MemoryMeter meter{.limit_bytes = 384 << 20};
    const MeteredMemory metered(meter);
    indexed.build({.takes_any_size = true});
    EXPECT_FALSE(indexed.look_up({}));
    EXPECT_THAT(bad_derived_of_thread, IsEmpty());
  }
}

TEST(StoredTables, AreOnlyAHeadForASmallMap) {
  IndexedLand indexed(speckled(4, 1));
  indexed.build({});
  EXPECT_EQ(indexed.store->list(indexed.derived.folder).value().size(), 1);
  EXPECT_FALSE(indexed.look_up({}));
  EXPECT_THAT(bad_derived_of_thread, IsEmpty());
}

TEST(StoredTables, WithAnyByteDamagedGiveTheRightTotalsOrAreReported) {
  IndexedLand indexed(speckled(2, 1));
  indexed.build();
  const Totals right = indexed.plainly({});
  size_t reported = 0;
  for (const char* name : {"head", "whole-0"}) {
    for (char& byte : indexed.object(name)) {
      byte ^= 0x10;
      const auto found = indexed.look_up({});
      byte ^= 0x10;
      ASSERT_EQ(std::exchange(bad_derived_of_thread, {}).empty(), found.has_value());
      ASSERT_TRUE(!found || *found == right);
      reported += found ? 0 : 1;
    }
  }
  EXPECT_GT(reported, 1000);
}

TEST(StoredTables, ThatAreMissingOrCutShortAreReported) {
  for (const char* name : {"head", "whole-0"}) {
    IndexedLand indexed(speckled(3, 1));
    indexed.build();
    indexed.object(name).resize(indexed.object(name).size() / 3);
    EXPECT_FALSE(indexed.look_up({}));
    EXPECT_THAT(std::exchange(bad_derived_of_thread, {}), ElementsAre(indexed.derived.folder));
    indexed.store->contents.erase(indexed.derived.folder + name);
    EXPECT_FALSE(indexed.look_up({}));
    EXPECT_THAT(bad_derived_of_thread, ElementsAre(indexed.derived.folder));
  }
}

// Even one with the same cells.
TEST(StoredTables, OfAnotherMapAreReported) {
  IndexedLand other(speckled(3, 1), "maps/b/");
  other.build();
  for (const char* name : {"head", "whole-0"}) {
    IndexedLand indexed(speckled(3, 1));
    indexed.build();
    indexed.object(name) = other.object(name);
    EXPECT_FALSE(indexed.look_up({}));
    EXPECT_THAT(bad_derived_of_thread, ElementsAre(indexed.derived.folder));
  }
}

// The checksums are right, as they would be after a fault of the builder.
class PlantedEntry : public testing::Test {
 protected:
  PlantedEntry() { indexed_.build(); }

  void plant(const Rect& rect, const std::function<void(tables::SetTotals&)>& spoil) {
    const tables::Head head = indexed_.open({}).value().head();
    const uint64_t seed = head.seed_of(0, 0, rect);
    std::string& object = indexed_.object(head.name_of(0, 0, rect));
    tables::Folded folded = tables::decode_folded(object, rect, head.groupings[0], seed).value();
    spoil(folded.table[tables::bit_of(1) | tables::corners]);
    object = tables::encode(folded, head.groupings[0], seed);
  }

  IndexedLand indexed_{speckled(3, 1)};
};

TEST_F(PlantedEntry, OfTheWholeMapFailsTheReadersCheck) {
  plant(indexed_.map->info().rect(), [](tables::SetTotals& entry) { entry.totals.faces += 2; });
  EXPECT_FALSE(indexed_.look_up({}));
  EXPECT_THAT(bad_derived_of_thread, ElementsAre(indexed_.derived.folder));
}

TEST_F(PlantedEntry, OfASquareFailsTheBuildersCheck) {
  plant({0, 0, 16, 16}, [](tables::SetTotals& entry) { entry.totals.cells += 1; });
  const auto last_pass = tables::open_pass({.maps = {indexed_.map},
                                            .store = indexed_.store,
                                            .folder = indexed_.derived.folder,
                                            .request = Json::object(),
                                            .carried = "1"},
                                           deep_tree);
  LeafWatch watch;
  EXPECT_THAT(last_pass.value()->run_leaf({0, 0, 1, 1}, watch).error().message,
              testing::HasSubstr("failed its check"));
}

// If this fails, change tables_tag, so that the tables of earlier releases are built again.
TEST(StoredTables, KeepTheirBytesWhileTheirTagIsTheSame) {
  DrawnMap land = speckled(4, 1);
  land.about.lay_on(on_earth(61, -0.5, 0.01));
  IndexedLand indexed(land);
  indexed.build();
  const tables::Head head = indexed.open({}).value().head();
  const Rect whole = land.about.rect();
  const auto folded = tables::decode_folded(indexed.object("whole-0"), whole, head.groupings[0],
                                            head.seed_of(0, 0, whole));
  EXPECT_EQ(tables::tables_tag, "PCtab001");
  EXPECT_EQ(checksum(tables::encode(folded.value(), head.groupings[0], 0)), 11118999000685097951U);
}

}  // namespace
}  // namespace patchcensus
