// Each statistic of each patch metric: area_mn, shape_sd, frac_md and so on.
#include "metrics/statistics.h"

namespace patchcensus {
namespace {

Sample sample_of(PatchMetric metric, const ClassTotals& totals, const SizeMetrics& size_metrics) {
  const auto list_values = [metric, &totals, &size_metrics] {
    ValueCounts counts;
    for (const auto& [patch_size, count] : totals.patch_sizes) {
      counts.emplace_back(size_metrics.measure(patch_size).values[metric], count);
    }
    return counts;
  };
  return {totals.spreads[metric], totals.patches, totals.size(), size_metrics.unit_of(metric),
          list_values};
}

}  // namespace

std::vector<Metric> patch_statistic_metrics() {
  std::vector<Metric> metrics;
  const auto add = [&](PatchMetric metric, const char* name, const char* unit, const char* title,
                       const char* definition) {
    add_statistics(
        {name, Level::both, unit, title, definition, {}, metric != shape}, metric,
        [metric](const Subject& subject, const Landscape& land) {
          return sample_of(metric, subject.totals, land.size_metrics);
        },
        metrics);
  };
  add(area, "area", "ha", "patch area", "a patch's area");
  add(perim, "perim", "m", "patch perimeter",
      "a patch's perimeter, which includes its holes, no-data and the map's edge");
  add(para, "para", "m/ha", "perimeter-area ratio", "a patch's perimeter over its area");
  add(shape, "shape", "", "shape index",
      "a patch's perimeter over the least that its cells could have");
  add(frac, "frac", "", "fractal dimension", "2 ln(perimeter / 4) / ln(area), in m and m²");
  return metrics;
}

}  // namespace patchcensus
