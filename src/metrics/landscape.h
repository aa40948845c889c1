// A finished census, arranged for the formulas of the metrics.
#pragma once

#include <optional>

#include "metrics/totals.h"

namespace patchcensus {

struct MetricOptions {
  bool count_boundary = false;  // Whether TE and ED count faces against no-data and the outside.
  std::map<std::pair<Code, Code>, double> contrast;    // By lower and higher code; 1 if not named.
  std::optional<int64_t> max_classes;                  // For RPR.
  std::map<std::pair<Code, Code>, double> similarity;  // Keyed as `contrast` is; 0 if not named.
  int64_t radius_cells = 0;                            // At most one of these two is set.
  double radius_m = 0;
  Convention convention = Convention::fragstats;
  int64_t gap_cells = 0;  // Likewise.
  double gap_m = 0;

  [[nodiscard]] double radius_in_metres(const CellSize& cell) const {
    return radius_m + static_cast<double>(radius_cells) * cell.width_m;
  }
  [[nodiscard]] double gap_in_metres(const CellSize& cell) const {
    return gap_m + static_cast<double>(gap_cells) * cell.width_m;
  }
};

// One class, or all of them together.
struct Subject {
  ClassTotals totals;
  CoreTotals cores;
  std::optional<WideSum> across_borders;
  std::map<size_t, MeasureTotals> measured;  // By the measure's place in all_measures().
  EdgeFaces inner_edge;  // Against other classes. For the landscape, each face counts once.
  EdgeFaces boundary;    // Against no-data, background and the outside.
  double contrast_m = 0;

  // The patch metrics of each of `totals.patch_sizes`, and how many patches have them. All the
  // medians share these, since measuring costs more than finding a median does.
  std::vector<std::pair<std::array<Int128, patch_metric_count>, uint64_t>> patch_values;

  // Of a class alone.
  std::optional<Code> code;
  std::vector<double> neighbours;  // Ordered pairs of cells, with each class in turn and itself.

  // With a gap, the metrics of count and area take each group as one patch. Null without one.
  [[nodiscard]] const MeasureTotals* groups() const;
  [[nodiscard]] uint64_t count() const { return groups() ? groups()->patches : totals.patches; }
  [[nodiscard]] const Spread& areas() const {
    return groups() ? groups()->spread : totals.spreads[area];
  }
};

struct Landscape {
  // Requires: `totals` are those of a whole landscape, and conserved.
  Landscape(const Totals& totals, const SizeMetrics& measured_with, MetricOptions asked);

  SizeMetrics size_metrics;
  MetricOptions options;
  MedianRanges medians;          // Each is one value, if a MedianSearch has found them.
  std::vector<Subject> classes;  // By ascending code.
  Subject whole;
  uint64_t background_cells = 0;
  Uint128 background_size = 0;

  // As in FRAGSTATS, the landscape's area has the background, and its count of cells does not.
  [[nodiscard]] double cells() const { return static_cast<double>(whole.totals.cells); }
  [[nodiscard]] double size() const {
    return static_cast<double>(whole.totals.size() + background_size);
  }
  [[nodiscard]] double hectares() const {
    return area_ha(size_metrics.cell(), whole.totals.size() + background_size);
  }
  [[nodiscard]] double richness() const { return static_cast<double>(classes.size()); }
  [[nodiscard]] double share_of(const Subject& subject) const {
    return static_cast<double>(subject.totals.size()) / size();
  }
  // For the metrics that compare it with counts of faces. It differs only where cells do.
  [[nodiscard]] double share_of_cells(const Subject& subject) const {
    return static_cast<double>(subject.totals.cells) / cells();
  }
  [[nodiscard]] double metres(const EdgeFaces& edge) const {
    return length_m(size_metrics.cell(), edge.faces, edge.upright_faces, edge.ground_length);
  }
};

}  // namespace patchcensus
