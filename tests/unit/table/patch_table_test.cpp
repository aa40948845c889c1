// From patches to Parquet and to CSV. tests/cli/test_parquet.py shows the files to other readers.
#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include "base/text.h"
#include "packed/packed_map.h"
#include "packed/write_map.h"
#include "support/full_census.h"
#include "support/parquet_file.h"
#include "support/scratch_folder.h"
#include "table/row_order.h"

namespace patchcensus {
namespace {

const TableForm widest{
    .cell = {30, 28.5}, .cores = true, .map_cols = max_side_cells, .regions = true, .points = true};

uint64_t of_bits(uint64_t bits, std::mt19937_64& dice) {
  return bits == 0 ? 0 : dice() >> (64 - bits);
}

Patch random_patch(uint64_t bits, std::mt19937_64& dice) {
  const auto side = [&] { return static_cast<int64_t>(of_bits(bits / 2, dice)); };
  const auto rarely = [&] { return dice() % 500 == 0 ? of_bits(bits, dice) : 0; };
  const auto wide = [&] { return Uint128{rarely()} << dice() % 64; };
  const uint64_t upright = 2 * of_bits(bits, dice);
  return {.first = place_of(side(), side()),
          .area_cells = of_bits(bits, dice),
          .perimeter_faces = upright + 2 * of_bits(bits, dice),
          .upright_faces = upright,
          .code = awkward_codes[dice() % 7],
          .cores = rarely(),
          .core_size = wide(),
          .ground_area = wide(),
          .ground_length = wide()};
}

std::string widest_row(const Patch& patch, const std::string& region) {
  return fmt::format("{},{},{},{},{},{},{},{},{},{},{}\n", patch.code, row_of(patch.first),
                     col_of(patch.first), patch.area_cells, patch.perimeter_faces,
                     area_ha(widest.cell, patch), perimeter_m(widest.cell, patch),
                     area_ha(widest.cell, patch.core_size), patch.cores,
                     id_of(patch.first, widest.map_cols), region);
}

// Returns the rows that it added, as the formatting library writes them.
std::string add_random_batch(const std::string& region, std::mt19937_64& dice, PatchRows& rows) {
  const size_t size = dice() % 900;
  const uint64_t bits = 1 + dice() % 24;
  std::array<std::vector<uint32_t>, 4> columns;
  for (auto& column : columns) {
    for (size_t i = 0; i < size; ++i) column.push_back(of_bits(bits, dice));
  }
  auto& [first, cells, half_faces, half_upright_faces] = columns;
  for (size_t i = 0; i < size; ++i) half_faces[i] += half_upright_faces[i];
  const PatchBatch batch{
      awkward_codes[dice() % 7], place_of(1 << 30, 4096),  size, first.data(), cells.data(),
      half_faces.data(),         half_upright_faces.data()};
  EXPECT_TRUE(rows.add(batch, region));
  std::string csv;
  for (size_t i = 0; i < size; ++i) csv += cells[i] != 0 ? widest_row(batch.at(i), region) : "";
  return csv;
}

RC_GTEST_PROP(PatchTable, KeepsAnyRowsInTheirOrder, (uint64_t seed)) {
  std::mt19937_64 dice(seed);
  std::string expected = "class,row,col,cells,faces,area_ha,perimeter_m,core_ha,cores,id,region\n";
  const std::string file = parquet_file_of(widest, [&](PatchRows& rows) {
    for (uint64_t left = dice() % 8; left > 0; --left) {
      const std::string region(dice() % 3 * 100, 'a');
      if (dice() % 2 == 0) expected += add_random_batch(region, dice, rows);
      std::vector<Patch> patches(dice() % 2 == 0 ? dice() % 600 : dice() % 3);
      const uint64_t bits = dice() % 62;
      for (Patch& patch : patches) expected += widest_row(patch = random_patch(bits, dice), region);
      EXPECT_TRUE(rows.add(patches, region));
    }
  });
  RC_ASSERT(csv_of_parquet(file).value() == expected);
}

TEST(PatchTable, LeavesHectaresAndMetresEmptyWhereAMapHasNone) {
  const std::vector<Patch> patches{{place_of(1, 2), 1, 4, 2, -10}};
  const auto file = parquet_file_of({.cell = {.known = false}},
                                    [&](PatchRows& rows) { EXPECT_TRUE(rows.add(patches)); });
  EXPECT_EQ(csv_of_parquet(file), "class,row,col,cells,faces,area_ha,perimeter_m\n-10,2,1,1,4,,\n");
}

TEST(PatchTable, HoldsOnlyValidText) {
  const std::vector<Patch> patches{{place_of(1, 2), 1, 4, 2, 10}};
  EXPECT_THAT(csv_of(patches, {.regions = true}, "S\xe3o"), testing::EndsWith(",S\ufffdo\n"));
}

TEST(PatchTable, IsNeverReadWithOtherValuesAfterDamageToItsRowsOrACut) {
  std::mt19937_64 dice(1);
  std::vector<Patch> patches(40);
  for (Patch& patch : patches) patch = random_patch(12, dice);
  const auto file = parquet_file_of({}, [&](PatchRows& rows) { EXPECT_TRUE(rows.add(patches)); });
  const std::string whole = csv_of_parquet(file).value();
  for (size_t bit = 0; bit < 8 * (file.size() - footer_bytes(file).value()); ++bit) {
    std::string damaged = file;
    damaged[bit / 8] = static_cast<char>(damaged[bit / 8] ^ 1 << bit % 8);
    EXPECT_EQ(csv_of_parquet(damaged).value_or(whole), whole) << bit;
  }
  for (size_t size = 0; size < file.size(); ++size)
    EXPECT_FALSE(csv_of_parquet(file.substr(0, size)));
}

std::multiset<std::string_view> lines_of(const std::string& csv) {
  const auto lines = split(csv, '\n');
  return {lines.begin(), lines.end()};
}

RC_GTEST_PROP(PatchTable, HasTheSameRowsWhenOrderedBySize, (uint64_t seed)) {
  std::mt19937_64 dice(seed);
  std::string expected;
  std::string csv;
  TableBatch ordered(patch_schema(widest));
  PatchRows rows(widest, [&](const TableBatch& batch) -> Result<> {
    order_by_size(batch, ordered);
    append_csv(ordered, csv);
    return {};
  });
  for (uint64_t left = dice() % 8; left > 0; --left) {
    const std::string region(dice() % 3, 'a');
    std::vector<Patch> patches(dice() % 20 == 0 ? max_batch_rows : dice() % 300);
    const uint64_t bits = dice() % 62;
    for (Patch& patch : patches) expected += widest_row(patch = random_patch(bits, dice), region);
    RC_ASSERT(rows.add(patches, region).has_value());
  }
  RC_ASSERT(rows.flush().has_value());
  RC_ASSERT(lines_of(csv) == lines_of(expected));
}

TEST(PatchTable, FromFoldsHoldsWhatThePlainLabelerFindsUnderAnyFilter) {
  const ScratchFolder folder;
  const std::shared_ptr<Store> store = open_store({.location = folder.path()}).value();
  const std::vector<PatchFilter> filters{
      {}, {.min_cells = 3}, {.min_area_ha = 2e-4, .classes = {1, 255}}};
  for (uint64_t seed = 0; seed < 6; ++seed) {
    std::mt19937_64 dice(seed);
    DrawnMap source = DrawnMap::random({pack_side + 500, 9}, awkward_codes, dice);
    if (seed % 2 == 1) source.about.lay_on(on_earth(60, -1e-5, 1e-5));
    const std::string name = fmt::format("{}/", seed);
    ASSERT_TRUE(write_packed_map(source, {*store, name}, 2));
    const auto map =
        PackedMap::open(store, name, cache_of_folder(folder.path()), MissingIndex::build).value();
    Job job = random_job(source.info().shape, dice);
    job.window.reset();
    job.filter = filters[seed / 2];
    const TableForm form = job.table_form(map->info());
    const auto file = parquet_file_of(form, [&](PatchRows& rows) {
      const auto add = [&](const auto& patches) { return rows.add(patches); };
      EXPECT_TRUE(run_census(*map, job, 1, {.patches = add, .batches = add}));
    });
    const auto expected =
        csv_header(patch_schema(form)) + csv_of(plain_census(source, job).patches, form);
    EXPECT_EQ(lines_of(csv_of_parquet(file).value()), lines_of(expected)) << seed;
  }
}

}  // namespace
}  // namespace patchcensus
