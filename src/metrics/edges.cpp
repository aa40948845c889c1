// Metrics of edge and aggregation, which follow from the faces between classes.
#include <cmath>

#include "metrics/catalogue.h"

namespace patchcensus {
namespace {

double real(uint64_t count) {
  return static_cast<double>(count);
}

double total_edge(const Subject& subject, const Landscape& land) {
  EdgeFaces edge = subject.inner_edge;
  if (land.options.count_boundary) edge += subject.boundary;
  return land.metres(edge);
}

double edge_density(const Subject& subject, const Landscape& land) {
  return total_edge(subject, land) / land.hectares();
}

double contrast_density(const Subject& subject, const Landscape& land) {
  return land.options.contrast.empty() ? undefined : subject.contrast_m / land.hectares();
}

double contrast_index(const Subject& subject, const Landscape& land) {
  if (land.options.contrast.empty()) return undefined;
  return 100 * subject.contrast_m /
         (land.metres(subject.inner_edge) + land.metres(subject.boundary));
}

double shape_index(const Subject& subject, const Landscape& /*land*/) {
  return real(subject.inner_edge.faces + subject.boundary.faces) /
         real(least_perimeter(subject.totals.cells));
}

// Just above half of the landscape, FRAGSTATS's output departs from its manual. landscapemetrics
// follows the manual, in which the class is a checkerboard with a filled rim.
double normalised_shape_index(const Subject& subject, const Landscape& land) {
  const uint64_t cells = subject.totals.cells;
  const uint64_t others = land.whole.totals.cells - cells;
  if (others == 0) return undefined;
  const double least = real(least_perimeter(cells));
  const uint64_t rim = land.whole.boundary.faces;
  double most = real(cells <= others ? 4 * cells : rim + 4 * others);
  if (!land.size_metrics.follows_fragstats() && cells > others && cells <= others + rim) {
    most = real(cells + 3 * others + 3 * ((cells + others) % 2));
  }
  return (real(subject.totals.faces) - least) / (most - least);
}

double like_pairs(const Subject& subject) {
  return real(4 * subject.totals.cells - subject.totals.faces);
}

double like_adjacencies(const Subject& subject, const Landscape& /*land*/) {
  return 100 * like_pairs(subject) / real(4 * subject.totals.cells);
}

// The like pairs of a class, as a share of the most that its cells could have.
double compactness(const Subject& subject) {
  const uint64_t cells = subject.totals.cells;
  return like_pairs(subject) / real(4 * cells - least_perimeter(cells));
}

double aggregation(const Subject& subject, const Landscape& land) {
  if (subject.code) return 100 * compactness(subject);
  double sum = land.classes.empty() ? undefined : 0;
  for (const Subject& each : land.classes) {
    if (each.totals.cells > 1) sum += land.share_of_cells(each) * aggregation(each, land);
  }
  return sum;
}

double clumpiness(const Subject& subject, const Landscape& land) {
  const uint64_t all = land.whole.totals.cells + land.background_cells;
  if (subject.totals.cells + 1 >= all) return undefined;
  const double like = compactness(subject);
  const double share = real(subject.totals.cells) / real(all);
  return (like - share) / (like < share && share < 0.5 ? share : 1 - share);
}

}  // namespace

std::vector<Metric> edge_metrics() {
  using enum Level;
  return {
      {"te", both, "m", "total edge",
       "The length of the faces between classes. With --count-boundary, also those against "
       "no-data and the map's edge.",
       total_edge, true},
      {"ed", both, "m/ha", "edge density", "Total edge over the whole landscape's area.",
       edge_density, true},
      {"cwed", both, "m/ha", "contrast-weighted edge density",
       "Edge density with each face weighted by its classes' contrast. Needs --contrast.",
       contrast_density, true},
      {"teci", both, "%", "total edge contrast",
       "The contrast-weighted edge as a share of all edge, boundary included. Needs --contrast.",
       contrast_index},
      {"lsi", both, "", "landscape shape index",
       "All edge faces, boundary included, over the least perimeter that the cells could have.",
       shape_index},
      {"nlsi", of_class, "", "normalised shape index",
       "Where the class's edge lies between the least (0) and the most (1) that it could have.",
       normalised_shape_index},
      {"pladj", both, "%", "like adjacencies",
       "The share of all faces that have the same class on the other side.", like_adjacencies},
      {"ai", both, "%", "aggregation index",
       "Like adjacencies as a share of the most possible. For the landscape, the classes' mean by "
       "area.",
       aggregation},
      {"clumpy", of_class, "", "clumpiness",
       "How far like adjacencies depart from chance: -1 dispersed, 0 random, 1 clumped. A class "
       "with over half of the cells can fall below -1 if no-data breaks it up, and the result then "
       "warns of it.",
       clumpiness},
  };
}

}  // namespace patchcensus
