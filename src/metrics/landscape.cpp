#include "metrics/landscape.h"

#include "metrics/measure.h"

namespace patchcensus {

const MeasureTotals* Subject::groups() const {
  const auto found = measured.empty() ? measured.end() : measured.find(group_measure());
  return found == measured.end() ? nullptr : &found->second;
}

Landscape::Landscape(const Totals& totals, const SizeMetrics& measured_with, MetricOptions asked)
    : size_metrics(measured_with), options(std::move(asked)), medians(totals.medians) {
  std::map<Code, size_t> index_of;
  classes.reserve(totals.classes.size());
  for (const auto& [code, of_class] : totals.classes) {
    if (code == background_code) {
      background_cells = of_class.cells;
      background_size = of_class.size();
      continue;
    }
    index_of[code] = classes.size();
    Subject subject{.totals = of_class, .code = code};
    subject.neighbours.resize(totals.classes.size() - totals.classes.count(background_code));
    subject.neighbours[classes.size()] = static_cast<double>(4 * of_class.cells - of_class.faces);
    if (totals.cores.contains(code)) subject.cores = totals.cores.at(code);
    whole.cores += subject.cores;
    for (const auto& [patch_size, count] : of_class.patch_sizes) {
      subject.patch_values.emplace_back(size_metrics.measure(patch_size).values, count);
      whole.patch_values.push_back(subject.patch_values.back());
    }
    classes.push_back(std::move(subject));
    whole.totals += of_class;
  }
  for (const auto& [key, of_measure] : totals.measured) {
    if (key.first == background_code) continue;
    classes[index_of.at(key.first)].measured[key.second] = of_measure;
    whole.measured[key.second] += of_measure;
  }
  for (const auto& [code, sum] : totals.across_borders) {
    if (code == background_code) continue;
    classes[index_of.at(code)].across_borders = sum;
    if (!whole.across_borders) whole.across_borders.emplace();
    *whole.across_borders += sum;
  }
  for (const auto& [codes, edge] : totals.edges) {
    if (edge.faces == 0 || (!is_class(codes.first) && !is_class(codes.second))) continue;
    if (!is_class(codes.first) || !is_class(codes.second)) {
      classes[index_of.at(is_class(codes.first) ? codes.first : codes.second)].boundary += edge;
      whole.boundary += edge;
      continue;
    }
    const size_t low = index_of.at(codes.first);
    const size_t high = index_of.at(codes.second);
    classes[low].neighbours[high] = classes[high].neighbours[low] = static_cast<double>(edge.faces);
    const auto named = options.contrast.find(codes);
    const double weight = named == options.contrast.end() ? 1 : named->second;
    for (Subject* subject : {&classes[low], &classes[high], &whole}) {
      subject->inner_edge += edge;
      subject->contrast_m += weight * metres(edge);
    }
  }
}

}  // namespace patchcensus
