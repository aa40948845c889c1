#include "grid/fill_evidence.h"

#include "grid/disjoint_sets.h"
#include "grid/fill_standing.h"

namespace patchcensus {
namespace {

using Traces = FillEvidence::Traces;

constexpr uint64_t many_patches = 32;

int sides_at(int64_t col, int64_t row, const Rect& rect) {
  return int{col == rect.col} + int{col + 1 == rect.end_col()} + int{row == rect.row} +
         int{row + 1 == rect.end_row()};
}

void count_within_land(const Cells& square, const Palette& palette,
                       std::array<Traces, 256>& of_byte) {
  const auto is_land = [&](uint8_t byte) { return palette[byte] != 0 && palette[byte] != no_data; };
  const Rect& rect = square.rect();
  for (int64_t row = 0; row < rect.rows; ++row) {
    const uint8_t* end = square.data() + (row + 1) * rect.cols;
    const uint8_t* cell = std::find_if(end - rect.cols, end, is_land);
    while (end > cell && !is_land(end[-1])) --end;
    for (; cell < end; ++cell) ++of_byte[*cell].cells_within_land;
  }
}

// For each byte of one square of `map`.
std::array<Traces, 256> traces_in(const Cells& square, const Palette& palette, const Rect& map) {
  const Rect& rect = square.rect();
  const auto cols = static_cast<uint32_t>(rect.cols);
  const auto last = static_cast<uint32_t>(rect.cell_count());
  std::array<Traces, 256> of_byte{};
  // Cells are numbered from 1. The set of 0 holds the patches that are not enclosed.
  DisjointSets patches;
  patches.reset(last + 1);
  const uint8_t* const bytes = square.data() - 1;
  const auto join_if_alike = [&](uint32_t a, uint32_t b) {
    const bool are_alike = palette[bytes[a]] == palette[bytes[b]];
    if (are_alike) patches.unite(a, b);
    return are_alike;
  };
  const auto meet = [&](uint32_t a, uint32_t b) {
    if (join_if_alike(a, b)) return;
    const bool is_rim = palette[bytes[a]] == no_data || palette[bytes[b]] == no_data;
    for (const uint32_t cell : {a, b}) {
      ++(is_rim ? of_byte[bytes[cell]].no_data_faces : of_byte[bytes[cell]].land_faces);
      if (is_rim) patches.unite(0, cell);
    }
  };
  const auto count_patches = [&](uint64_t Traces::* count) {
    for (uint32_t cell = 1; cell <= last; ++cell) {
      if (patches.parent(cell) == cell) ++(of_byte[bytes[cell]].*count);
    }
  };
  uint32_t cell = 1;
  for (int64_t row = rect.row; row < rect.end_row(); ++row) {
    for (int64_t col = rect.col; col < rect.end_col(); ++col, ++cell) {
      Traces& own = of_byte[bytes[cell]];
      ++own.cells;
      if (col > rect.col) meet(cell - 1, cell);
      if (row > rect.row) meet(cell - cols, cell);
      if (sides_at(col, row, rect) == 0) continue;
      patches.unite(0, cell);
      own.edge_faces += sides_at(col, row, map);
      own.corners += sides_at(col, row, map) == 2 && map.cols > 1 && map.rows > 1 ? 1 : 0;
    }
  }
  count_patches(&Traces::enclosed_4_way);
  for (cell = cols + 1; cell <= last; ++cell) {
    if ((cell - 1) % cols == 0) continue;
    join_if_alike(cell - cols - 1, cell);
    join_if_alike(cell - cols, cell - 1);
  }
  count_patches(&Traces::enclosed);
  count_within_land(square, palette, of_byte);
  return of_byte;
}

}  // namespace

void FillEvidence::Traces::operator+=(const Traces& other) {
  cells += other.cells;
  corners += other.corners;
  edge_faces += other.edge_faces;
  no_data_faces += other.no_data_faces;
  land_faces += other.land_faces;
  enclosed += other.enclosed;
  enclosed_4_way += other.enclosed_4_way;
  cells_within_land += other.cells_within_land;
}

void FillEvidence::add(const Cells& square, const Palette& palette, const Rect& map) {
  const auto of_byte = traces_in(square, palette, map);
  for (size_t byte = 0; byte < of_byte.size(); ++byte) {
    if (of_byte[byte].cells == 0) continue;
    (palette[byte] == no_data ? of_no_data_ : all_) += of_byte[byte];
    if (palette[byte] != no_data) of_value_[palette[byte]] += of_byte[byte];
  }
}

bool FillEvidence::is_in_doubt(Code code, bool may_be_stray) const {
  constexpr uint64_t enough_patches = 8;
  const Traces& own = of_value_.at(code);
  return (share_of_rim(own) > 0 || may_be_stray) &&
         (own.enclosed < enough_patches || has_only_holes(own));
}

bool FillEvidence::lies_inland(Code code) const {
  return of_value_.contains(code) && of_value_.at(code).enclosed > 0;
}

Lie FillEvidence::lie_of(Code code) const {
  constexpr uint64_t least_land_cells = 32;
  if (!of_value_.contains(code)) return {};
  const Traces& own = of_value_.at(code);
  Lie lie{.is_stray = is_stray(own),
          .is_plateau = own.land_faces < 2 * own.cells && 100 * own.cells > all_.cells,
          .share_of_cells = static_cast<double>(own.cells) / static_cast<double>(all_.cells)};
  if (all_.cells - own.cells < least_land_cells) return lie;
  const double share = share_of_rim(own);
  if (of_value_.size() == 2) {
    // Only a clipped plot of one class will do, and its land reaches the raster's edge.
    lie.keeps_to_the_rim = lie.pads =
        own.corners >= 2 && all_.edge_faces > own.edge_faces && all_.enclosed == 0 && share > 0.5;
    return lie;
  }
  const uint64_t faces_between_others = (all_.land_faces - 2 * own.land_faces) / 2;
  lie.is_matrix = faces_between_others <= std::min(own.land_faces / 8, 2 * all_.enclosed);
  lie.has_little_land = all_.cells - own.cells < 8 * least_land_cells && own.corners < 4;
  lie.is_scarce_within_land = 3 * own.cells_within_land < all_.cells_within_land;
  // A 0 that leaves a corner to other values is often a sea.
  lie.surrounds =
      code == 0 ? own.corners >= 4 && share > 0.6 : share > (own.corners >= 3 ? 0.5 : 0.9);
  if (!has_only_holes(own)) return lie;
  lie.is_only_outside = own.enclosed == 0 && all_.enclosed > 0 && share >= 1.0 / 32;
  // A class with this share of the rim would have had a few patches inland.
  const bool is_no_chance = share * static_cast<double>(all_.enclosed) >= 4;
  lie.pads = share > 0.5 || own.corners >= 4 || (share >= 1.0 / 16 && is_no_chance);
  // Among very many values, some lie on the rim alone by chance, but only with a few cells.
  const bool is_sliver =
      own.enclosed == 0 && own.cells > (of_value_.size() < 2 * least_amounts ? 1 : 64);
  lie.keeps_to_the_rim =
      lie.pads ||
      (is_sliver && (is_no_chance || (own.corners > 0 && all_.enclosed >= many_patches)));
  return lie;
}

// A class is mixed with the others, so it reaches the rim, and has about as many patches.
bool FillEvidence::is_stray(const Traces& own) const {
  const uint64_t of_others = all_.enclosed_4_way - own.enclosed_4_way;
  const bool has_few_patches = 8 * own.enclosed_4_way * (of_value_.size() - 1) < of_others;
  return of_others >= many_patches &&
         (share_of_rim(own) == 0 || (has_few_patches && 8 * own.land_faces < all_.land_faces));
}

// Where no-data surrounds the map, as after a warp, the rim runs along that.
double FillEvidence::share_of_rim(const Traces& own) const {
  const auto rim_faces = [&](const Traces& traces) {
    return traces.edge_faces +
           (of_no_data_.edge_faces > all_.edge_faces ? traces.no_data_faces : 0);
  };
  return static_cast<double>(rim_faces(own)) / std::max(1.0, static_cast<double>(rim_faces(all_)));
}

// A clipped shape may have holes, but far fewer than its average class has patches. A few more
// are bays that are open only at a corner. Many such are a class that covers half of the map.
bool FillEvidence::has_only_holes(const Traces& own) const {
  const uint64_t of_others = all_.enclosed - own.enclosed;
  const uint64_t of_average_class = of_others / std::max<size_t>(1, of_value_.size() - 1);
  const uint64_t most = of_average_class / 20 + (own.corners >= 3 && of_others >= 8 ? 1 : 0);
  return own.enclosed <= most && own.enclosed_4_way <= 2 * most + own.corners;
}

}  // namespace patchcensus
