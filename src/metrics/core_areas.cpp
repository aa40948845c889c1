// Metrics of core area. docs/guide/core-areas.md draws what a core is.
#include "metrics/statistics.h"

namespace patchcensus {
namespace {

Uint128 core_size_of(const Subject& subject) {
  return static_cast<Uint128>(subject.cores.spreads[disjunct_size].sum);
}

double total_core(const Subject& subject, const Landscape& land) {
  return area_ha(land.size_metrics.cell(), core_size_of(subject));
}

double core_percentage(const Subject& subject, const Landscape& land) {
  return 100 * static_cast<double>(core_size_of(subject)) / land.size();
}

double core_count(const Subject& subject, const Landscape& /*land*/) {
  return static_cast<double>(subject.cores.cores);
}

double core_density(const Subject& subject, const Landscape& land) {
  return 100 * core_count(subject, land) / land.hectares();
}

Sample sample_of(CoreMetric metric, const Subject& subject, const SizeMetrics& size_metrics) {
  const CoreTotals& totals = subject.cores;
  metric = in_convention(metric, size_metrics.follows_fragstats());
  const bool of_patches = metric != disjunct_size;
  Sample sample{.spread = totals.spreads[metric],
                .count = of_patches ? subject.totals.patches : totals.cores,
                .size = of_patches ? subject.totals.size() : core_size_of(subject),
                .unit = size_metrics.unit_of(area),
                .stands_for = variable_of(metric)};
  if (metric == patch_core_share) sample.unit = 100 / core_share_scale;
  if (metric == patch_core_count) sample.unit = 1;

  const uint64_t coreless = of_patches ? subject.totals.patches - totals.patches : 0;
  if (coreless > 0) sample.spread.add(0, coreless, 0);
  sample.list_values = [&counts = totals.counts[metric], coreless] {
    ValueCounts values(counts.begin(), counts.end());
    values.emplace_back(0, coreless);
    return values;
  };
  return sample;
}

}  // namespace

std::vector<Metric> core_area_metrics() {
  using enum Level;
  std::vector<Metric> metrics{
      {"tca", both, "ha", "total core area",
       "The area of the cells that have only their own class within the edge depth.", total_core,
       true},
      {"cpland", both, "%", "core share of landscape", "Core area over the whole landscape's area.",
       core_percentage},
      {"ndca", both, "", "disjunct cores",
       "The number of separate pieces of core, under the job's connectivity.", core_count},
      {"dcad", both, "per 100 ha", "disjunct core density",
       "Disjunct cores for each 100 ha of the whole landscape.", core_density, true},
  };
  const auto add = [&](CoreMetric metric, const std::string& name, const std::string& unit,
                       const char* title, const char* definition) {
    add_statistics(
        {name, both, unit, title, definition, {}, unit == "ha"}, variable_of(metric),
        [metric](const Subject& subject, const Landscape& land) {
          return sample_of(metric, subject, land.size_metrics);
        },
        metrics);
  };
  add(patch_core_size, "core", "ha", "core area", "a patch's core area, which may be zero");
  add(patch_core_share, "cai", "%", "core area index", "the share of a patch that is core");
  add(patch_core_count, "ncore", "", "cores in a patch", "the number of a patch's disjunct cores");
  add(disjunct_size, "dcore", "ha", "disjunct core area", "the area of a disjunct core");
  for (Metric& metric : metrics) metric.needs_cores = true;
  return metrics;
}

}  // namespace patchcensus
