// Measures one patch. Each measure is rounded once, to fixed point, and from then on only integers
// are added, so the order in which patches arrive cannot show.
#pragma once

#include <array>
#include <compare>

#include "grid/map_info.h"
#include "grid/patch.h"

namespace patchcensus {

// All that the metrics know of a patch. Most patches are small, so few patch sizes occur often.
struct PatchSize {
  uint64_t area_cells = 0;
  uint64_t perimeter_faces = 0;
  uint64_t upright_faces = 0;  // Zero where cells are square, as it then makes no difference.
  Uint128 ground_area = 0;
  Uint128 ground_length = 0;

  auto operator<=>(const PatchSize&) const = default;
};

// The patch metrics. Each has its mean, range and so on for a class or a landscape.
enum PatchMetric { area, perim, para, shape, frac };
inline constexpr size_t patch_metric_count = 5;

// Logarithms, square roots and indices keep this many binary places: about 12 decimals.
inline constexpr int fraction_bits = 40;

struct SizeValues {
  std::array<Int128, patch_metric_count>
      values{};  // Times SizeMetrics::unit_of, in FRAGSTATS's units.
  uint64_t ln_area = 0;
  uint64_t ln_perimeter = 0;
  uint64_t root_area = 0;
};

enum class CellShape { square, oblong, by_row };

// Whose definition holds, where FRAGSTATS and landscapemetrics differ.
enum class Convention { fragstats, landscapemetrics };

class SizeMetrics {
 public:
  // `landscape_cells` bounds a patch, and so decides how finely a perimeter can be kept.
  SizeMetrics(CellSize cell, uint64_t landscape_cells, Convention convention = {});

  [[nodiscard]] PatchSize patch_size_of(const Patch& patch) const {
    return {patch.area_cells, patch.perimeter_faces, square_ ? 0 : patch.upright_faces,
            patch.ground_area, patch.ground_length};
  }
  [[nodiscard]] bool is_square() const { return square_; }
  [[nodiscard]] bool follows_fragstats() const { return follows_fragstats_; }
  [[nodiscard]] SizeValues measure(const PatchSize& patch_size) const;
  // In metrics/size_formulas.h. What a caller knows of the cell spares its loop a branch.
  template <CellShape Cells>
  [[nodiscard]] SizeValues measure_as(const PatchSize& patch_size) const;
  [[nodiscard]] double unit_of(PatchMetric metric) const;

  // Where the map cannot be measured, this is a square of one metre that is marked as not known.
  [[nodiscard]] const CellSize& cell() const { return cell_; }

 private:
  CellSize cell_;
  bool square_;
  bool follows_fragstats_;
  double length_unit_m_;  // The ground's, or else a cell's longer side.
  double area_unit_m2_;   // The ground's, or else a cell.
  double perimeter_scale_;
  double ratio_scale_;
  double ln_quarter_length_unit_;
  double ln_area_unit_;
};

}  // namespace patchcensus
