#include "index/prepared_sums.h"

#include "index/format.h"
#include "metrics/tally.h"

namespace patchcensus::fold {

static_assert(sizeof(PreparedSums) % wide_row_bytes == 0);
static_assert(std::has_unique_object_representations_v<PreparedSums>, "padding would be stored");
static_assert(sizeof(PreparedTotals) % wide_row_bytes == 0);
static_assert(std::has_unique_object_representations_v<PreparedTotals>);

namespace {

PreparedSums::Words words_of(const WideSum& sum) {
  return {sum.low, static_cast<uint64_t>(sum.high), static_cast<uint64_t>(sum.high >> 64)};
}

WideSum sum_of(const PreparedSums::Words& words) {
  return {words[0], Uint128{words[2]} << 64 | words[1]};
}

PreparedSums sums_of(const ClassTotals& totals) {
  PreparedSums sums{.ln_area = totals.ln_area,
                    .ln_perimeter = totals.ln_perimeter,
                    .faces_by_root_area = words_of(totals.faces_by_root_area),
                    .ln_perimeter_squares = words_of(totals.ln_perimeter_squares),
                    .ln_products = words_of(totals.ln_products),
                    .faces = totals.faces};
  for (size_t i = 0; const auto& [sum, weighted_sum, squares, least, most] : totals.spreads) {
    sums.spreads[i++] = {sum, least, most, words_of(weighted_sum), words_of(squares)};
  }
  for (size_t bin = 0; const auto [patches, cells] : totals.histogram) {
    sums.histogram[bin++] = {static_cast<uint32_t>(patches), static_cast<uint32_t>(cells)};
  }
  return sums;
}

}  // namespace

bool PreparedSums::add_to(ClassTotals& totals) const {
  const auto is_modest = [](Int128 sum) { return (sum >> 96) + 1 == 0 || sum >> 96 == 0; };
  if (!is_modest(ln_area) || !is_modest(ln_perimeter) || spreads[area].sum <= 0 ||
      !std::ranges::all_of(spreads, is_modest, &StoredSpread::sum)) {
    return false;
  }
  for (size_t i = 0; const auto& [sum, least, most, weighted_sum, squares] : spreads) {
    totals.spreads[i++] += {sum, sum_of(weighted_sum), sum_of(squares), least, most};
  }
  totals.faces_by_root_area += sum_of(faces_by_root_area);
  totals.ln_perimeter_squares += sum_of(ln_perimeter_squares);
  totals.ln_products += sum_of(ln_products);
  totals.ln_area += ln_area;
  totals.ln_perimeter += ln_perimeter;
  totals.faces += faces;
  size_t bins = histogram.size();
  while (bins > 0 && histogram[bins - 1].patches == 0) --bins;
  totals.histogram.resize(std::max(bins, totals.histogram.size()));
  for (size_t bin = 0; bin < bins; ++bin) {
    totals.histogram[bin].patches += histogram[bin].patches;
    totals.histogram[bin].cells += histogram[bin].cells;
    totals.patches += histogram[bin].patches;
    totals.cells += histogram[bin].cells;
  }
  return true;
}

SumsUnits units_of(const CellSize& cell) {
  const CellSize used = SizeMetrics(cell, 1).cell();
  return {used.width_m, used.height_m, used.ground.area_m2, used.ground.length_m,
          used.ground.most_length_per_area};
}

bool can_prepare_sums(const CellSize& cell) {
  return cell.varies_by_row() || SizeMetrics(cell, 1).is_square();
}

PreparedSums prepare_sums(const PatchBatch& batch, const CellSize& cell) {
  Tally tally(SizeMetrics(cell, 1, Convention::fragstats), /*for_medians=*/false);
  tally.absorb(batch);
  return sums_of(tally.take().classes.at(batch.code));
}

PreparedTotals PreparedTotals::of(const ClassTotals& totals, uint64_t digest, Place origin) {
  PreparedTotals prepared{.sums = sums_of(totals), .digest = digest};
  std::ranges::transform(totals.largest, prepared.largest.begin(), [&](const Patch& patch) {
    const Place first = patch.first - origin;
    return Largest{static_cast<uint32_t>(row_of(first) << batch_side_bits | col_of(first)),
                   static_cast<uint32_t>(patch.area_cells),
                   static_cast<uint32_t>(patch.perimeter_faces / 2),
                   static_cast<uint32_t>(patch.upright_faces / 2),
                   static_cast<uint64_t>(patch.ground_area),
                   static_cast<uint64_t>(patch.ground_length)};
  });
  return prepared;
}

std::optional<ClassTotals> PreparedTotals::unpacked(Code code, Place origin) const {
  ClassTotals totals;
  if (!sums.add_to(totals)) return std::nullopt;
  totals.largest.reserve(largest.size());
  for (const Largest& each : largest) {
    const PatchBatch one{code,
                         origin,
                         1,
                         &each.first,
                         &each.cells,
                         &each.half_faces,
                         &each.half_upright_faces,
                         &each.area,
                         &each.length};
    totals.largest.push_back(one.at(0));
  }
  return totals;
}

}  // namespace patchcensus::fold
