// The patch table, in the store and as CSV.
#include "census/patch_part.h"
#include "analyses/census/census_workload.h"

#include <gmock/gmock.h>
#include <hwy/targets.h>
#include <rapidcheck/gtest.h>

#include "census/patch_table.h"
#include "packed/packed_map.h"
#include "packed/write_map.h"
#include "support/full_census.h"
#include "support/scratch_folder.h"

namespace patchcensus {
namespace {

using Rows = std::vector<std::pair<std::string, Patch>>;

Rows rows_of(const std::string& sealed) {
  const PatchPart part = decode_patch_part(sealed).value();
  Rows rows;
  for_all_rows(part, [&](std::span<const Patch> patches, std::string_view region) {
    for (const Patch& patch : patches) rows.emplace_back(region, patch);
  });
  EXPECT_EQ(rows.size(), part.patches);
  std::ranges::sort(rows);
  return rows;
}

uint64_t of_bits(uint64_t bits, std::mt19937_64& dice) {
  return bits == 0 ? 0 : dice() >> (64 - bits);
}

Patch random_patch(uint64_t bits, std::mt19937_64& dice) {
  const auto side = [&] { return static_cast<int64_t>(of_bits(bits / 2, dice)); };
  const auto rarely = [&] { return dice() % 500 == 0 ? of_bits(bits, dice) : 0; };
  const auto wide = [&] { return Uint128{rarely()} << dice() % 64; };
  const uint64_t upright = 2 * of_bits(bits, dice);
  return {place_of(side(), side()),
          of_bits(bits, dice),
          upright + 2 * of_bits(bits, dice),
          upright,
          awkward_codes[dice() % 7],
          rarely(),
          wide(),
          wide(),
          wide()};
}

void add_random_batch(const std::string& region, std::mt19937_64& dice, PartWriter& part,
                      Rows& rows) {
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
  part.add(batch, region);
  for (size_t i = 0; i < size; ++i) {
    if (cells[i] != 0) rows.emplace_back(region, batch.at(i));
  }
}

RC_GTEST_PROP(PatchPart, KeepsAnyRowsInTheSameBytesOnEverySimdTarget, (uint64_t seed)) {
  std::set<std::string> parts;
  PartWriter part({.regions = true});
  for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
    std::mt19937_64 dice(seed);
    hwy::SetSupportedTargetsForTest(target);
    Rows rows;
    for (uint64_t left = dice() % 8; left > 0; --left) {
      const std::string region(dice() % 3, 'a');
      if (dice() % 2 == 0) add_random_batch(region, dice, part, rows);
      std::vector<Patch> patches(dice() % 2 == 0 ? dice() % 600 : dice() % 3);
      const uint64_t bits = dice() % 62;
      for (Patch& patch : patches) rows.emplace_back(region, patch = random_patch(bits, dice));
      part.add(patches, region);
    }
    const std::string sealed = part.take();
    const Rows found = rows_of(sealed);
    hwy::SetSupportedTargetsForTest(0);
    std::ranges::sort(rows);
    RC_ASSERT(found == rows);
    parts.insert(sealed);
  }
  RC_ASSERT(parts.size() == 1U);
}

TEST(PatchPart, NoticesDamage) {
  PartWriter part({});
  part.add(std::vector<Patch>{{place_of(1, 2), 1, 4, 2, 10}});
  std::string sealed = part.take();
  sealed[sealed.size() / 2] ^= 1;
  EXPECT_EQ(decode_patch_part(sealed).error().problem, Problem::damaged);
}

std::vector<Patch> stored_patches(const CellSource& map, const Job& job) {
  PartWriter part(job.table_form(map.info()));
  const auto add = [&](const auto& patches) -> Result<> {
    part.add(patches);
    return {};
  };
  EXPECT_TRUE(run_census(map, job, 1, {.patches = add, .batches = add}));
  std::vector<Patch> patches;
  for (const auto& [region, patch] : rows_of(part.take())) patches.push_back(patch);
  return patches;
}

TEST(PatchPart, FromGraphsHoldsWhatThePlainLabelerFindsUnderAnyFilter) {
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
    EXPECT_EQ(stored_patches(*map, job), plain_census(source, job).patches) << seed;
  }
}

RC_GTEST_PROP(PatchCsv, WritesNumbersAsTheLibraryWould, (uint64_t seed)) {
  std::mt19937_64 dice(seed);
  const TableForm form{{30, 28.5}, true, max_side_cells, true};
  const std::string region(dice() % 10'000, 'a');
  std::vector<Patch> patches(dice() % 200);
  std::string expected;
  for (Patch& patch : patches) {
    patch = random_patch(dice() % 62, dice);
    expected += fmt::format("{},{},{},{},{},{},{},{},{},{},{}\n", patch.code, row_of(patch.first),
                            col_of(patch.first), patch.area_cells, patch.perimeter_faces,
                            area_ha(form.cell, patch), perimeter_m(form.cell, patch),
                            area_ha(form.cell, patch.core_size), patch.cores,
                            id_of(patch.first, form.map_cols), region);
  }
  std::string csv;
  append_patch_csv(patches, form, csv, region);
  RC_ASSERT(csv == expected);
}

}  // namespace
}  // namespace patchcensus
