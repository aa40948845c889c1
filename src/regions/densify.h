// Cuts a ring's edges into parts that are still straight, within a tolerance, in another CRS.
//
// The new vertices depend only on their edge's two ends, in either order. So neighbours still share
// their border, and no cell is counted for both or for neither.
#pragma once

#include <optional>

#include "regions/lattice.h"

namespace patchcensus {

// The number of parts for each edge, or nothing if a point of one has no place in the other CRS.
// Requires: the ring lies in the lattice's box, which is in `drawn`, and the lattice is smooth.
[[nodiscard]] std::optional<std::vector<double>> parts_of_edges(const Ring& ring,
                                                                const Plane& drawn,
                                                                const Lattice& lattice,
                                                                double tolerance);

[[nodiscard]] Ring densified(const Ring& ring, std::span<const double> parts);

}  // namespace patchcensus
