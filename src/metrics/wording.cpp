#include "metrics/wording.h"

#include <algorithm>

namespace patchcensus {
namespace {

void replace_in(std::string& text, std::string_view old, std::string_view replacement) {
  if (const size_t at = text.find(old); at != text.npos) text.replace(at, old.size(), replacement);
}

// In landscapemetrics, dcore is the number of a patch's cores.
const Metric& counterpart_of_dcore(const Metric& metric) {
  return *std::ranges::find(all_metrics(), 'n' + metric.name.substr(1), &Metric::name);
}

}  // namespace

Wording wording_of(const Metric& metric, Convention convention) {
  if (convention == Convention::fragstats) return {metric.unit, metric.title, metric.definition};
  const Metric& same = metric.name.starts_with("dcore_") ? counterpart_of_dcore(metric) : metric;
  Wording words{same.unit, same.title, same.definition};
  if (metric.name.starts_with("para_")) replace_in(words.unit, "m/ha", "m/m²");
  replace_in(words.definition, "dividing by the count", "dividing by one less than the count");
  replace_in(words.definition, "the least that its cells could have", "that of a true square");
  replace_in(words.definition, "adjacencies, weighted by class area,", "adjacencies");
  return words;
}

}  // namespace patchcensus
