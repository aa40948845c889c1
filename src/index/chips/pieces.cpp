#include "index/chips/pieces.h"

#include "base/room.h"

namespace patchcensus {
namespace {

// As one vector: a load that spans several recent stores must wait for them all.
void add_to(ChipPiece& whole, const ChipPiece& piece) {
  using Lanes = uint32_t __attribute__((vector_size(sizeof(ChipPiece))));
  const auto a = std::bit_cast<Lanes>(whole);
  const auto b = std::bit_cast<Lanes>(piece);
  const Lanes greater_first = (a < b ? b : a) & Lanes{UINT32_MAX, 0, 0, 0};
  whole = std::bit_cast<ChipPiece>(a + b - greater_first);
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
  patches.reset(count);
  for (const Join join : std::span(joins.data(), join_count)) {
    patches.unite(patches.look_up(join.a, join.b));
  }
}

// From the last piece to the first, so that each is whole before it is handed up. To save a branch,
// a root is handed to one of a few spare pieces.
std::span<const uint32_t> Pieces::add_up() {
  constexpr uint32_t spares = 8;
  make_room(roots, count);
  expect_chip();
  uint32_t* const list = roots.data();
  const uint32_t* const up = patches.parents();
  ChipPiece* const all = sums.data();
  GroundPiece* const on_the_ground = on_ground ? ground.data() : nullptr;
  const auto first_spare = static_cast<uint32_t>(count);
  size_t root_count = 0;
  for (uint32_t i = first_spare; i-- > 0;) {
    const uint32_t is_root = up[i] == i ? 1 : 0;
    const uint32_t to = up[i] + ((first_spare + i % spares - i) & (0 - is_root));
    list[root_count] = i;
    root_count += is_root;
    add_to(all[to], all[i]);
    if (on_the_ground == nullptr) continue;
    on_the_ground[to].area += on_the_ground[i].area;
    on_the_ground[to].length += on_the_ground[i].length;
  }
  return {list, root_count};
}

}  // namespace patchcensus
