// What is not yet settled of a rectangle, for every set of groups at once. It is to a summary what
// a table is to totals.
//
// As in a fold (index/fold.h), a *hub* is a 4-way patch of one group, and a record counts in the
// jobs that merge all the groups of its mask. Two networks are joined along their seam. The hubs
// that have then left the rim are folded away, so a network's size follows its rim.
#pragma once

#include <functional>

#include "grid/summary.h"
#include "tables/grouping.h"

namespace patchcensus::tables {

// What a hub gains. Its arithmetic wraps round, since it may be negative.
struct Term {
  Mask in = 0;
  uint64_t cells = 0;
  uint64_t faces = 0;
  uint64_t upright_faces = 0;
  Uint128 area = 0;
  Uint128 length = 0;

  [[nodiscard]] static Term of(Mask in, const Patch& patch) {
    return {in,
            patch.area_cells,
            patch.perimeter_faces,
            patch.upright_faces,
            patch.ground_area,
            patch.ground_length};
  }
  void add(const Term& other) {
    cells += other.cells;
    faces += other.faces;
    upright_faces += other.upright_faces;
    area += other.area;
    length += other.length;
  }
  void add_to(Patch& patch) const {
    patch.area_cells += cells;
    patch.perimeter_faces += faces;
    patch.upright_faces += upright_faces;
    patch.ground_area += area;
    patch.ground_length += length;
  }
  [[nodiscard]] Term negated() const {
    return {in, -cells, -faces, -upright_faces, -area, -length};
  }
  [[nodiscard]] bool is_zero() const {
    return (cells | faces | upright_faces) == 0 && (area | length) == 0;
  }
};

// A cell that a hub gains, and that lies before its own first one.
struct First {
  Mask in = 0;
  Place place = 0;
};

// Two hubs that are one patch.
struct HubLink {
  Mask in = 0;
  uint32_t a = 0;
  uint32_t b = 0;
};

struct Gains {
  std::vector<Term> terms;
  std::vector<First> firsts;
};

// Each mask has the groups of the hubs that its record names.
struct Network {
  Summary hubs;              // Its open patches are the hubs, and some may lie on no rim.
  std::vector<Gains> gains;  // By hub.
  std::vector<HubLink> links;

  [[nodiscard]] uint64_t memory_bytes() const;  // Roughly.
};

// A patch that is closed in the jobs that merge all of `in`, and nothing of `out` with it.
using FateSink = std::function<void(Mask in, Mask out, const Patch& patch)>;

// These two report the seam's edges to `findings`, and fold nothing away. The second joins the
// eastern rim of a whole landscape to its western one.
// Requires: `first` lies directly west or north of `second`.
[[nodiscard]] Network join(Network first, Network second, const Frame& frame, Findings& findings);
[[nodiscard]] Network join_round_the_earth(Network whole, const Frame& frame, Findings& findings);

// Folds away the hubs that lie on no rim, unless that would leave many more records than it
// removes. Without a sink, it does not work out what becomes of them.
void fold_away(Network& network, const FateSink& closed);

// The *outside* of a rectangle is a network on the same rim, which stands for all the rest of the
// landscape. The first of these requires that the landscape wraps. `half` is 0 or 1.
[[nodiscard]] Network outside_of_landscape(const Network& inside, const Frame& frame);
[[nodiscard]] Network outside_of_half(const Network& first, const Network& second, size_t half,
                                      const Network& outside_of_both, const Frame& frame);

// The open patches of its summary are whole.
[[nodiscard]] Network with_outside(Network inside, const Network& outside);

// The summary that labeling the cells would give, where no group is in two of the job's classes.
// The patches that it closes go to the findings, with the edges on rims that are no seams.
[[nodiscard]] Summary summary_of(const Network& network, std::span<const Code> code_of_group,
                                 const Frame& frame, Findings& findings);

}  // namespace patchcensus::tables
