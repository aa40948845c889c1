#include "metrics/totals.h"

#include <algorithm>

#include "metrics/measure.h"

namespace patchcensus {
namespace {

bool cores_balance(const Summary& summary, const Totals& totals) {
  uint64_t surplus_cores = 0;
  Uint128 surplus_size = 0;
  for (const auto& [code, closed] : totals.cores) {
    surplus_cores += static_cast<uint64_t>(closed.spreads[patch_core_count].sum) - closed.cores;
    surplus_size += static_cast<Uint128>(closed.spreads[patch_core_size].sum) -
                    static_cast<Uint128>(closed.spreads[disjunct_size].sum);
  }
  for (const Patch& patch : summary.open) {
    surplus_cores += patch.cores;
    surplus_size += patch.core_size;
  }
  for (const Summary& layer : summary.cores) {
    surplus_cores -= layer.open.size();
    for (const Patch& core : layer.open) surplus_size -= core.size();
  }
  return surplus_cores == 0 && surplus_size == 0;
}

bool lengths_balance(const Totals& totals) {
  Uint128 surplus = 0;
  for (const auto& [code, closed] : totals.classes) {
    if (closed.largest.empty() || closed.largest.front().ground_area == 0) continue;
    surplus += static_cast<Uint128>(closed.spreads[perim].sum);
  }
  for (const auto& [codes, edge] : totals.edges) {
    surplus -= edge.ground_length * (codes.second == no_data ? 1 : 2);
  }
  return surplus == 0;
}

bool measures_balance(const Totals& totals) {
  return std::ranges::all_of(totals.measured, [&](const auto& entry) {
    const auto closed = totals.classes.find(entry.first.first);
    if (closed == totals.classes.end()) return false;
    if (entry.first.second == group_measure()) return closed->second.size() == entry.second.size;
    return closed->second.patches == entry.second.patches + entry.second.nulls;
  });
}

}  // namespace

void ClassTotals::add(const PatchSize& patch_size, uint64_t times,
                      const SizeMetrics& size_metrics) {
  patches += times;
  cells += patch_size.area_cells * times;
  faces += patch_size.perimeter_faces * times;

  const SizeValues measures = size_metrics.measure(patch_size);
  for (size_t metric = 0; metric < patch_metric_count; ++metric) {
    spreads[metric].add(measures.values[metric], times, measures.values[area] * times);
  }
  faces_by_root_area.add_product(patch_size.perimeter_faces, Int128{measures.root_area} * times);
  ln_area += Int128{measures.ln_area} * times;
  ln_perimeter += Int128{measures.ln_perimeter} * times;
  ln_perimeter_squares.add_product(measures.ln_perimeter, Int128{measures.ln_perimeter} * times);
  ln_products.add_product(measures.ln_perimeter, Int128{measures.ln_area} * times);
  add_to_histogram(patch_size.area_cells, times);
}

void ClassTotals::consider_for_largest(const Patch& patch) {
  const auto ranks_before = [](const Patch& a, const Patch& b) {
    return a.size() != b.size() ? a.size() > b.size() : a.first < b.first;
  };
  if (largest.size() == largest_patches_kept) {
    if (!ranks_before(patch, largest.back())) return;
    largest.pop_back();
  }
  largest.insert(std::ranges::upper_bound(largest, patch, ranks_before), patch);
}

void ClassTotals::operator+=(const ClassTotals& other) {
  patches += other.patches;
  cells += other.cells;
  faces += other.faces;
  for (size_t metric = 0; metric < patch_metric_count; ++metric) {
    spreads[metric] += other.spreads[metric];
  }
  faces_by_root_area += other.faces_by_root_area;
  ln_area += other.ln_area;
  ln_perimeter += other.ln_perimeter;
  ln_perimeter_squares += other.ln_perimeter_squares;
  ln_products += other.ln_products;
  histogram.resize(std::max(histogram.size(), other.histogram.size()));
  for (size_t bin = 0; bin < other.histogram.size(); ++bin) {
    histogram[bin].patches += other.histogram[bin].patches;
    histogram[bin].cells += other.histogram[bin].cells;
  }
  for (const Patch& patch : other.largest) consider_for_largest(patch);
  for (const auto& [patch_size, count] : other.patch_sizes) patch_sizes[patch_size] += count;
}

void MeasureTotals::operator+=(const MeasureTotals& other) {
  nulls += other.nulls;
  patches += other.patches;
  size += other.size;
  spread += other.spread;
  for (const auto& [shift, more] : other.huge) huge[shift] += more;
  for (const auto& [value, count] : other.counts) counts[value] += count;
}

void Totals::operator+=(const Totals& other) {
  digest += other.digest;
  no_data_cells += other.no_data_cells;
  for (const auto& [code, totals] : other.classes) classes[code] += totals;
  for (const auto& [codes, faces] : other.edges) edges[codes] += faces;
  for (const auto& [code, totals] : other.cores) cores[code] += totals;
  for (const auto& [key, totals] : other.measured) measured[key] += totals;
  for (const auto& [code, sum] : other.across_borders) across_borders[code] += sum;
  for (const auto& [key, histogram] : other.values) values[key] += histogram;
}

bool is_conserved(const Summary& summary, const Totals& totals) {
  uint64_t cells = totals.no_data_cells;
  std::map<Code, uint64_t> surplus_faces;
  for (const auto& [code, closed] : totals.classes) {
    cells += closed.cells;
    surplus_faces[code] += closed.faces;
  }
  std::vector<uint64_t> rim_faces(summary.open.size());
  for (const Rim& rim : summary.rims) {
    for (const RimRun& run : rim) {
      if (run.patch != no_patch) rim_faces[run.patch] += run.length_cells;
    }
  }
  // Short cuts into the map, since searching it for each patch takes as long as decoding the patch.
  std::array<std::pair<const Code, uint64_t>*, 256> known{};
  for (size_t i = 0; i < summary.open.size(); ++i) {
    const Patch& patch = summary.open[i];
    if (patch.perimeter_faces < rim_faces[i]) return false;
    cells += patch.area_cells;
    auto*& entry = known[patch.code & 0xff];
    if (entry == nullptr || entry->first != patch.code) {
      entry = &*surplus_faces.try_emplace(patch.code).first;
    }
    entry->second += patch.perimeter_faces - rim_faces[i];
  }
  for (const auto& [codes, edge] : totals.edges) {
    surplus_faces[codes.first] -= edge.faces;
    if (codes.second != no_data) surplus_faces[codes.second] -= edge.faces;
  }
  return cells == summary.rect.cell_count() && cores_balance(summary, totals) &&
         (!summary.open.empty() || lengths_balance(totals)) &&
         (summary.measured || measures_balance(totals)) &&
         std::ranges::all_of(surplus_faces, [](const auto& entry) { return entry.second == 0; });
}

}  // namespace patchcensus
