#include "index/chips/chip_true_sizes.h"

namespace patchcensus {

void add_chip_true_sizes(const ChipScan& scan, size_t labels, const StripGround& ground,
                         Pieces& pieces) {
  const uint8_t* const cells = scan.cells();
  GroundPiece* const sums = &pieces.ground[pieces.count];
  Pieces::Faces* const table = pieces.faces.data();
  const size_t classes = pieces.classes;
  std::fill_n(sums, labels, GroundPiece{});
  for (size_t run = 0; run < scan.run_count(); ++run) {
    const uint32_t cell = scan.run_cell[run];
    const uint32_t y = cell / chip_side;
    const uint64_t length = scan.run_cell[run + 1] - cell;
    GroundPiece& sum = sums[scan.run_label[run]];
    sum.area += length * ground.area[y];
    sum.length += length * (ground.width[y] + ground.width[y + 1]) + 2 * ground.height(y) -
                  2 * ground.width[y] * std::popcount(scan.contacts_of(cell, length));
    const uint32_t before = cell % chip_side != 0 ? cell - 1 : cell;
    table[cells[cell] * classes + cells[before]].length += ground.height(y);
  }
}

}  // namespace patchcensus
