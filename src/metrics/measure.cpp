#include "metrics/measure.h"

#include "base/check.h"
#include "metrics/reliance.h"
#include "metrics/statistics.h"

namespace patchcensus {

#define MEASURE_FILE(name) std::vector<MeasureKind> name##_measures();
#include "measure_files.inc"
#undef MEASURE_FILE

namespace {

Sample sample_of(size_t measure, const Subject& subject) {
  const auto found = subject.measured.find(measure);
  if (found == subject.measured.end()) return {};
  const MeasureTotals& totals = found->second;
  return {.spread = totals.spread,
          .count = totals.patches,
          .size = totals.size,
          .unit = 1 / all_measures()[measure].scale,
          .list_values = [&counts =
                              totals.counts] { return ValueCounts(counts.begin(), counts.end()); },
          .huge = totals.huge};
}

}  // namespace

const std::vector<MeasureKind>& all_measures() {
  static const std::vector<MeasureKind> measures = [] {
    std::vector<MeasureKind> all;
#define MEASURE_FILE(name) std::ranges::move(name##_measures(), std::back_inserter(all));
#include "measure_files.inc"
#undef MEASURE_FILE
    for (MeasureKind& kind : all) kind.relies_on = sizes_relied_on_by(kind.name, kind.needs_metres);
    CHECK(all.size() <= max_measures, "there are too many measures");
    return all;
  }();
  return measures;
}

Result<size_t> find_measure(std::string_view name) {
  const auto found = std::ranges::find(all_measures(), name, &MeasureKind::name);
  if (found != all_measures().end()) return found - all_measures().begin();
  return fail(Problem::bad_input,
              "There is no patch metric called '{}'; `patchcensus metrics` lists the names.", name);
}

std::vector<Metric> measure_metrics() {
  std::vector<Metric> metrics;
  for (size_t i = 0; i < all_measures().size(); ++i) {
    const MeasureKind& kind = all_measures()[i];
    if (kind.total) metrics.emplace_back(*kind.total).measure = i;
    if (!kind.has_statistics) continue;
    const Metric metric{.name = kind.name,
                        .unit = kind.unit,
                        .title = kind.title,
                        .definition = kind.definition,
                        .needs_metres = kind.needs_metres,
                        .measure = i};
    add_statistics(
        metric, first_measure_variable + i,
        [i](const Subject& subject, const Landscape&) { return sample_of(i, subject); }, metrics);
  }
  return metrics;
}

}  // namespace patchcensus
