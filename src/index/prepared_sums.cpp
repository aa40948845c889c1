#include "index/prepared_sums.h"

#include "index/format.h"
#include "metrics/tally.h"

namespace patchcensus::fold {

static_assert(sizeof(PreparedSums) % wide_row_bytes == 0);

bool PreparedSums::add_to(ClassTotals& totals) const {
  const auto is_modest = [](Int128 sum) { return (sum >> 96) + 1 == 0 || sum >> 96 == 0; };
  if (!is_modest(ln_area) || !is_modest(ln_perimeter) || spreads[area].sum <= 0 ||
      !std::ranges::all_of(spreads, is_modest, &Spread::sum)) {
    return false;
  }
  for (size_t i = 0; i < patch_metric_count; ++i) totals.spreads[i] += spreads[i];
  totals.faces_by_root_area += faces_by_root_area;
  totals.ln_perimeter_squares += ln_perimeter_squares;
  totals.ln_products += ln_products;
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

bool can_prepare_sums(const CellSize& cell) {
  return cell.varies_by_row() || SizeMetrics(cell, 1).is_square();
}

PreparedSums prepare_sums(const PatchBatch& batch, const CellSize& cell) {
  Tally tally(SizeMetrics(cell, 1, Convention::fragstats), /*for_medians=*/false);
  tally.absorb(batch);
  const ClassTotals totals = tally.take().classes.at(batch.code);
  PreparedSums sums{totals.spreads,
                    totals.faces_by_root_area,
                    totals.ln_perimeter_squares,
                    totals.ln_products,
                    totals.ln_area,
                    totals.ln_perimeter,
                    totals.faces};
  for (size_t bin = 0; const auto [patches, cells] : totals.histogram) {
    sums.histogram[bin++] = {static_cast<uint32_t>(patches), static_cast<uint32_t>(cells)};
  }
  return sums;
}

}  // namespace patchcensus::fold
