#include "metrics/size_metrics.h"

#include <bit>
#include <cmath>

#include "metrics/size_formulas.h"

namespace patchcensus {

SizeMetrics::SizeMetrics(CellSize cell, uint64_t landscape_cells, Convention convention)
    : cell_(cell.gives_metres() ? cell : CellSize{.known = false}),
      square_(cell_.width_m == cell_.height_m && !cell_.varies_by_row()),
      follows_fragstats_(convention == Convention::fragstats),
      length_unit_m_(std::max(cell_.width_m, cell_.height_m)),
      area_unit_m2_(cell_.width_m * cell_.height_m),
      perimeter_scale_(
          square_ ? 1 : std::ldexp(1, 60 - std::max<int>(std::bit_width(landscape_cells), 28))),
      ratio_scale_(0x1p60) {  // Faces for each cell are at most 4, and for an ocean a millionth.
  if (cell_.varies_by_row()) {
    length_unit_m_ = cell_.ground.length_m;
    area_unit_m2_ = cell_.ground.area_m2;
    perimeter_scale_ = 1;
    ratio_scale_ = 0x1p62 / cell_.ground.most_length_per_area;
  }
  ln_quarter_length_unit_ = portable_log(length_unit_m_ / 4);
  ln_area_unit_ = portable_log(area_unit_m2_);
}

SizeValues SizeMetrics::measure(const PatchSize& patch_size) const {
  if (cell_.varies_by_row()) return measure_as<CellShape::by_row>(patch_size);
  return square_ ? measure_as<CellShape::square>(patch_size)
                 : measure_as<CellShape::oblong>(patch_size);
}

double SizeMetrics::unit_of(PatchMetric metric) const {
  switch (metric) {
    case area:
      return area_unit_m2_ / 10'000;
    case perim:
      return length_unit_m_ / perimeter_scale_;
    case para:
      return length_unit_m_ / (follows_fragstats_ ? unit_of(area) : area_unit_m2_) / ratio_scale_;
    case shape:
    case frac:
      break;
  }
  return 1 / fraction_scale;
}

}  // namespace patchcensus
