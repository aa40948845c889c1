#include "chips/pieces.h"

#include <numeric>

#include "base/room.h"

namespace patchcensus {
namespace {

// Two steps without a branch reach nearly every root.
uint32_t find(uint32_t* parent, uint32_t piece) {
  uint32_t root = parent[parent[piece]];
  while (parent[root] != root) [[unlikely]] {
      root = parent[root] = parent[parent[root]];
    }
  return root;
}

}  // namespace

StripGround::StripGround(const Ground& ground, int64_t row, int64_t end_row) {
  width[0] = ground.width(row);
  for (size_t y = 0; y < chip_side; ++y, ++row) {
    height_above[y + 1] = height_above[y];
    if (row >= end_row) continue;
    area[y] = ground.area(row);
    height_above[y + 1] += ground.height(row);
    width[y + 1] = ground.width(row + 1);
  }
}

void Pieces::reset(size_t class_count, bool is_on_ground) {
  classes = class_count;
  on_ground = is_on_ground;
  faces.assign(classes * classes, {});
  count = 1;
  join_count = 0;
  expect_chip();
  sums[0] = {};
  class_number[0] = 0;
}

void Pieces::expect_chip(size_t links) {
  make_room(sums, count + chip_cells + 1);
  make_room(class_number, count + chip_cells + 1);
  if (on_ground) make_room(ground, count + chip_cells + 1);
  make_room(joins, join_count + links + size_t{4} * chip_cells);
}

void Pieces::unite() {
  make_room(parent, count);
  uint32_t* const up = parent.data();
  std::iota(up, up + count, 0U);
  for (const Join join : std::span(joins.data(), join_count)) {
    const uint32_t a = find(up, join.a);
    const uint32_t b = find(up, join.b);
    const uint32_t root = a < b ? a : b;
    up[a ^ b ^ root] = up[join.a] = up[join.b] = root;
  }
}

// From the last piece to the first, so that each is whole before it is handed up.
std::span<const uint32_t> Pieces::add_up() {
  make_room(roots, count + 1);
  uint32_t* const list = roots.data();
  size_t root_count = 0;
  size_t others = count + 1;
  for (auto i = static_cast<uint32_t>(count); i-- > 0;) {
    list[root_count] = list[others - 1] = i;
    const bool is_root = parent[i] == i;
    root_count += is_root ? 1 : 0;
    others -= is_root ? 0 : 1;
  }
  for (size_t at = count + 1; at-- > others;) {
    const uint32_t i = list[at];
    const Piece piece = sums[i];
    Piece& whole = sums[parent[i]];
    whole = {std::min(whole.first, piece.first), whole.cells + piece.cells,
             whole.half_faces + piece.half_faces,
             whole.half_upright_faces + piece.half_upright_faces};
    if (!on_ground) continue;
    ground[parent[i]].area += ground[i].area;
    ground[parent[i]].length += ground[i].length;
  }
  return {list, root_count};
}

}  // namespace patchcensus
