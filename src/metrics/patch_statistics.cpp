// Each statistic of each patch metric: area_mn, shape_sd, frac_md and so on.
#include "metrics/measure.h"
#include "metrics/statistics.h"

namespace patchcensus {
namespace {

Sample sample_of(PatchMetric metric, const Subject& subject, const SizeMetrics& size_metrics) {
  const ClassTotals& totals = subject.totals;
  if (const MeasureTotals* groups = metric == area ? subject.groups() : nullptr) {
    const auto list = [groups] {
      return ValueCounts(groups->counts.begin(), groups->counts.end());
    };
    return {groups->spread,
            groups->patches,
            groups->size,
            size_metrics.unit_of(area),
            list,
            std::nullopt,
            first_measure_variable + group_measure()};
  }
  // A patch that covers the whole Earth has no perimeter, and so no fractal dimension.
  if (metric == frac && totals.spreads[perim].most == 0) return {};
  const auto list_values = [metric, &subject] {
    ValueCounts counts;
    counts.reserve(subject.patch_values.size());
    for (const auto& [values, count] : subject.patch_values)
      counts.emplace_back(values[metric], count);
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
          return sample_of(metric, subject, land.size_metrics);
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
