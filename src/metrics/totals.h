// All that is kept of closed patches. Totals are integers, so they add up to the same bits in any
// order and any grouping.
#pragma once

#include <map>
#include <vector>

#include "base/result.h"
#include "grid/summary.h"
#include "metrics/core_totals.h"
#include "metrics/size_metrics.h"
#include "metrics/value_histogram.h"

namespace patchcensus {

// Bin i holds the patches of 2^i to 2^(i+1) - 1 cells.
struct SizeBin {
  uint64_t patches = 0;
  uint64_t cells = 0;

  bool operator==(const SizeBin&) const = default;
};

inline constexpr size_t largest_patches_kept = 10;

struct ClassTotals {
  uint64_t patches = 0;
  uint64_t cells = 0;
  uint64_t faces = 0;
  std::array<Spread, patch_metric_count> spreads;
  WideSum faces_by_root_area;  // For COHESION.
  Int128 ln_area = 0;          // These four for PAFRAC.
  Int128 ln_perimeter = 0;
  WideSum ln_perimeter_squares;
  WideSum ln_products;
  std::vector<SizeBin> histogram;
  std::vector<Patch> largest;                 // Largest first; among equals, the first on the map.
  std::map<PatchSize, uint64_t> patch_sizes;  // Only for the medians of `verify`, and never sent.

  // The sum of its patches' sizes.
  [[nodiscard]] Uint128 size() const { return static_cast<Uint128>(spreads[area].sum); }

  // The least size at which a patch may be among the largest.
  [[nodiscard]] Uint128 size_to_rank() const {
    return largest.size() < largest_patches_kept ? 1 : largest.back().size();
  }

  void add_to_histogram(uint64_t area_cells, uint64_t times) {
    const size_t bin = std::bit_width(area_cells) - 1;
    if (histogram.size() <= bin) histogram.resize(bin + 1);
    histogram[bin].patches += times;
    histogram[bin].cells += area_cells * times;
  }
  void add(const PatchSize& patch_size, uint64_t times, const SizeMetrics& size_metrics);
  void consider_for_largest(const Patch& patch);
  void operator+=(const ClassTotals& other);
  bool operator==(const ClassTotals&) const = default;
};

struct EdgeFaces {
  uint64_t faces = 0;
  uint64_t upright_faces = 0;
  Uint128 ground_length = 0;

  void operator+=(const EdgeFaces& other) {
    faces += other.faces;
    upright_faces += other.upright_faces;
    ground_length += other.ground_length;
  }
  bool operator==(const EdgeFaces&) const = default;
};

// What is kept of one measure (metrics/measure.h) over the patches of one class.
struct MeasureTotals {
  uint64_t nulls = 0;
  uint64_t patches = 0;  // That have a value. The rest describes only those.
  Uint128 size = 0;
  Spread spread;
  HugeSpreads huge;  // Only a prox or simi beside a pole or an ocean gets so large.
  std::map<Int128, uint64_t> counts;  // Only for the medians of `verify`, and never sent.

  void operator+=(const MeasureTotals& other);
  bool operator==(const MeasureTotals&) const = default;
};

// A variable is anything of which the six statistics are taken. Each has a number: first each
// PatchMetric, then each CoreMetric, and from this number on each of all_measures().
inline constexpr size_t first_measure_variable = patch_metric_count + core_metric_count;
inline constexpr size_t max_measures = 64;
inline constexpr size_t variable_count = first_measure_variable + max_measures;
[[nodiscard]] constexpr size_t variable_of(CoreMetric metric) {
  return patch_metric_count + metric;
}

// A class, or no_data for the landscape, and a variable.
using MedianKey = std::pair<Code, size_t>;
using MedianHistograms = std::map<MedianKey, ValueHistogram>;
using MedianRanges = std::map<MedianKey, ValueRange>;  // Where each median lies, in fixed point.

// For each class of a region: the size of each cell times that of its whole patch, added up.
using SumsAcrossBorders = std::map<Code, WideSum>;

struct Totals {
  uint64_t digest = 0;
  uint64_t no_data_cells = 0;
  std::map<Code, ClassTotals> classes;
  std::map<std::pair<Code, Code>, EdgeFaces> edges;  // By Edge's low and high.
  std::map<Code, CoreTotals> cores;
  std::map<std::pair<Code, size_t>, MeasureTotals> measured;  // By class, and as in Subject.
  SumsAcrossBorders across_borders;
  MedianHistograms values;  // Only in a MedianSearch,
  MedianRanges medians;     // which leaves these once the landscape is complete.

  void operator+=(const Totals& other);
  bool operator==(const Totals&) const = default;
};

[[nodiscard]] constexpr uint64_t digest_round(uint64_t z) {
  z += 0x9e3779b97f4a7c15;
  z = (z ^ z >> 30) * 0xbf58476d1ce4e5b9;
  z = (z ^ z >> 27) * 0x94d049bb133111eb;
  return z ^ z >> 31;
}

// A patch's term of the digest. See docs/reference/interface.md.
[[nodiscard]] constexpr uint64_t digest_of(Place first, uint64_t cells, uint64_t faces, Code code) {
  return digest_round(digest_round(digest_round(first) + cells) + (faces << 16) +
                      static_cast<uint64_t>(code));
}

// Whether a rectangle's books balance. Each cell is no-data or in one patch; and for each class,
// the perimeters that the union-find added up equal the faces that were counted between classes and
// on the rims. A part counted twice or a seam subtracted twice breaks one or the other. Likewise,
// the patches own to exactly the cores that were found, and once all is closed, true lengths agree
// and each measure has seen each patch.
[[nodiscard]] bool is_conserved(const Summary& summary, const Totals& totals);

}  // namespace patchcensus
