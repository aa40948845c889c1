// The formulas of the patch metrics. They are inlined, so that a loop over patches can become
// vector code, which rounds each step just as the code for one patch does.
#pragma once

#include "metrics/exact.h"
#include "metrics/size_metrics.h"

namespace patchcensus {

inline constexpr double fraction_scale = 0x1p40;
static_assert(fraction_scale == uint64_t{1} << fraction_bits);

template <CellShape Cells>
[[gnu::always_inline]] inline SizeValues SizeMetrics::measure_as(
    const PatchSize& patch_size) const {
  constexpr bool by_row = Cells == CellShape::by_row;
  const auto rounded = [](double value) { return whole_part(value + std::copysign(0.5, value)); };
  const auto wide_as_double = [](Uint128 n) {
    return n >> 64 == 0 ? as_double(static_cast<uint64_t>(n)) : static_cast<double>(n);
  };
  const double size =
      by_row ? wide_as_double(patch_size.ground_area) : as_double(patch_size.area_cells);
  const auto faces = as_double(patch_size.perimeter_faces);
  double length = by_row ? wide_as_double(patch_size.ground_length) : faces;
  if constexpr (Cells == CellShape::oblong) {
    length = oblong_length_m(cell_, as_double(patch_size.upright_faces),
                             as_double(patch_size.perimeter_faces - patch_size.upright_faces)) /
             length_unit_m_;
  }
  const double ln_size = portable_log(size);
  // A patch that covers the whole Earth has no perimeter, and zero has no logarithm.
  const double ln_length = portable_log(by_row ? std::max(length, 1.0) : length);

  // FRAC divides by the logarithm of the area in m². At one m², FRAGSTATS gives 1.
  const double ln_area_m2 = ln_size + ln_area_unit_;
  const double dimension =
      std::abs(ln_area_m2) < 1e-5 ? 1 : 2 * (ln_length + ln_quarter_length_unit_) / ln_area_m2;

  // FRAGSTATS compares the perimeter with the least that whole cells allow, and landscapemetrics
  // with that of a true square. A weight of 0 or 1 chooses, since GCC makes no vector code of a
  // loop that tests the flag, and measuring then takes four times as long.
  const double root_area = std::sqrt(as_double(patch_size.area_cells));
  const double least_faces = as_double(least_perimeter(patch_size.area_cells));
  const auto weight = static_cast<double>(follows_fragstats_);
  const double compact_faces = weight * least_faces + (1 - weight) * 4 * root_area;
  double boundary = faces;
  if constexpr (Cells == CellShape::oblong) {  // That square is one on the ground.
    boundary = weight * faces + (1 - weight) * length * length_unit_m_ / std::sqrt(area_unit_m2_);
  }

  SizeValues measures;
  measures.values[area] =
      static_cast<Int128>(by_row ? patch_size.ground_area : patch_size.area_cells);
  measures.values[perim] =
      by_row ? static_cast<Int128>(patch_size.ground_length) : rounded(length * perimeter_scale_);
  measures.values[para] = rounded(length / size * ratio_scale_);
  measures.values[shape] = rounded(boundary / compact_faces * fraction_scale);
  measures.values[frac] = rounded(dimension * fraction_scale);
  measures.ln_area = rounded(ln_size * fraction_scale);
  measures.ln_perimeter = rounded(ln_length * fraction_scale);
  measures.root_area = rounded(root_area * fraction_scale);
  return measures;
}

}  // namespace patchcensus
