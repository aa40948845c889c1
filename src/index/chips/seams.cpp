#include "index/chips/seams.h"

#include "base/room.h"

namespace patchcensus {
namespace {

// Steps along both rims at once, by the bits that start their runs. Listing the runs for the common
// walk_seam took half as long again (journal/one-union-find.md). `length_of` gives the true length
// between two of their cells.
template <bool Upright, class Length>
SeamEnd sew(const ChipRim& a, const ChipRim& b, SeamEnd before, Connectivity rule, Pieces& pieces,
            Length length_of) {
  make_room(pieces.joins, pieces.join_count + size_t{2} * chip_side + 1);
  const uint16_t* const class_of = pieces.class_number.data();
  const size_t classes = pieces.classes;
  const bool on_ground = pieces.on_ground;
  const bool by_corners = rule == Connectivity::eight;
  ChipPiece* const sums = pieces.sums.data();
  Pieces::Faces* const table = pieces.faces.data();
  Pieces::Join* join = &pieces.joins[pieces.join_count];
  const uint64_t a_starts = a.starts;
  const uint64_t b_starts = b.starts;
  size_t a_runs = 0;
  size_t b_runs = 0;
  uint32_t a_class_before = class_of[before.a];
  uint32_t b_class_before = class_of[before.b];
  uint32_t at = 0;
  for (uint64_t cuts = a_starts | b_starts; cuts != 0;) {
    cuts &= cuts - 1;
    const uint32_t end = std::countr_zero(cuts);
    a_runs += a_starts >> at & 1;
    b_runs += b_starts >> at & 1;
    const SeamEnd here{a.piece(a_runs - 1), b.piece(b_runs - 1)};
    const uint32_t a_class = class_of[here.a];
    const uint32_t b_class = class_of[here.b];
    Pieces::Faces& between = table[a_class * classes + b_class];
    (Upright ? between.upright : between.level) += end - at;

    const uint32_t same = static_cast<uint32_t>(a_class == b_class) & (a_class != 0);
    const uint32_t healed = (end - at) & (0 - same);
    sums[here.b].half_faces -= healed;
    if (Upright) sums[here.b].half_upright_faces -= healed;
    *join = {here.a, here.b};
    join += same;
    if (on_ground) {
      between.length += length_of(at, end);
      pieces.ground[here.b].length -= 2 * length_of(at, end) * same;
    }

    // A corner joins something new only where the pieces differ on both sides of it.
    const bool crosses = by_corners & (a_class != b_class) & (a_class_before != b_class_before);
    if (crosses & ((a_class_before == b_class) | (a_class == b_class_before))) [[unlikely]] {
      if (a_class_before == b_class && b_class != 0) *join++ = {before.a, here.b};
      if (a_class == b_class_before && a_class != 0) *join++ = {here.a, before.b};
    }
    before = here;
    a_class_before = a_class;
    b_class_before = b_class;
    at = end;
  }
  pieces.join_count = join - pieces.joins.data();
  return before;
}

}  // namespace

void sew_upright_seam(const ChipRim& western, const ChipRim& eastern, const StripGround* ground,
                      Connectivity rule, Pieces& pieces) {
  sew<true>(western, eastern, {}, rule, pieces, [ground](uint32_t at, uint32_t end) {
    return ground->height_above[end] - ground->height_above[at];
  });
}

SeamEnd sew_level_seam(const ChipRim& northern, const ChipRim& southern, SeamEnd before,
                       uint64_t face_length, Connectivity rule, Pieces& pieces) {
  return sew<false>(northern, southern, before, rule, pieces,
                    [face_length](uint32_t at, uint32_t end) { return (end - at) * face_length; });
}

}  // namespace patchcensus
