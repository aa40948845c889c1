// Metrics that follow from sums over the patches.
#include <cmath>

#include "metrics/catalogue.h"

namespace patchcensus {
namespace {

double hectares(const Subject& subject, const Landscape& land) {
  return area_ha(land.size_metrics.cell(), subject.totals.size());
}

double total_area(const Subject& /*whole*/, const Landscape& land) {
  return land.hectares();
}

double percentage(const Subject& subject, const Landscape& land) {
  return 100 * land.share_of(subject);
}

double patch_count(const Subject& subject, const Landscape& /*land*/) {
  return static_cast<double>(subject.count());
}

double patch_density(const Subject& subject, const Landscape& land) {
  return 100 * patch_count(subject, land) / land.hectares();
}

double largest_share(const Subject& subject, const Landscape& land) {
  if (subject.totals.patches == 0) return undefined;
  return 100 * static_cast<double>(subject.areas().most) / land.size();
}

// The chance that two random points of the landscape lie in one of the subject's patches.
double coherence(const Subject& subject, const Landscape& land) {
  return to_double(subject.areas().squares) / (land.size() * land.size());
}

double mesh(const Subject& subject, const Landscape& land) {
  return coherence(subject, land) * land.hectares();
}

// Without regions, every patch is whole.
double mesh_across_borders(const Subject& subject, const Landscape& land) {
  if (!subject.across_borders) return mesh(subject, land);
  return to_double(*subject.across_borders) / (land.size() * land.size()) * land.hectares();
}

double connected_area(const Subject& subject, const Landscape& land) {
  return std::sqrt(to_double(subject.areas().squares)) * land.size_metrics.unit_of(area);
}

double division(const Subject& subject, const Landscape& land) {
  return 1 - coherence(subject, land);
}

double splitting(const Subject& subject, const Landscape& land) {
  return 1 / coherence(subject, land);
}

double cohesion(const Subject& subject, const Landscape& land) {
  // The root of so many cells, thirty planets at 10 m, does not fit its 64 bits.
  if (subject.totals.histogram.size() > 48) return undefined;
  const double weighted = std::ldexp(to_double(subject.totals.faces_by_root_area), -fraction_bits);
  return 100 * (1 - static_cast<double>(subject.totals.faces) / weighted) /
         (1 - 1 / std::sqrt(land.cells()));
}

double perimeter_area_dimension(const Subject& subject, const Landscape& /*land*/) {
  const ClassTotals& t = subject.totals;
  if (t.patches < 10) return undefined;
  return 2 * scaled_covariance(t.patches, t.ln_perimeter_squares, t.ln_perimeter, t.ln_perimeter) /
         scaled_covariance(t.patches, t.ln_products, t.ln_perimeter, t.ln_area);
}

}  // namespace

std::vector<Metric> patch_sum_metrics() {
  using enum Level;
  return {
      {"ca", of_class, "ha", "class area", "The area of the class.", hectares, true},
      {"ta", of_landscape, "ha", "total area",
       "The area of all cells that hold data, with any background.", total_area, true},
      {"pland", of_class, "%", "share of landscape", "The class's share of the area with data.",
       percentage},
      {"np", both, "", "patches", "The number of patches.", patch_count},
      {"pd", both, "per 100 ha", "patch density", "Patches for each 100 ha of the whole landscape.",
       patch_density, true},
      {"lpi", both, "%", "largest patch", "The largest patch's share of the whole landscape.",
       largest_share},
      {"mesh", both, "ha", "effective mesh size",
       "The sum of the squared patch areas, over the landscape's area.", mesh, true},
      {.name = "mesh_cbc",
       .unit = "ha",
       .title = "mesh size across borders",
       .definition = "The sum of each patch's area within the region times its whole area, over "
                     "the region's area. It is reported only if it is named.",
       .formula = mesh_across_borders,
       .needs_metres = true,
       .crosses_borders = true},
      {"eca", both, "ha", "equivalent connected area",
       "The root of the sum of the squared patch areas. It is reported only if it is named.",
       connected_area, true},
      {"division", both, "", "landscape division",
       "The chance that two random points are not in one of these patches together.", division},
      {"split", both, "", "splitting index",
       "The landscape's area squared, over the sum of the squared patch areas.", splitting},
      {"cohesion", both, "", "patch cohesion",
       "100 (1 - Σp / Σp√a) / (1 - 1/√N), with perimeters p in faces, and patch areas a and the "
       "landscape's area N in cells.",
       cohesion},
      {"pafrac", both, "", "perimeter-area dimension",
       "2 over the slope of ln(area) against ln(perimeter). Undefined below 10 patches.",
       perimeter_area_dimension},
  };
}

}  // namespace patchcensus
