// Where a value lies in a map, as far as a sample shows it.
//
//     0 0 1 2 0 0      0 0 1 2 1 0      Padding lies round the other cells, as on the left. A
//     0 1 2 1 2 0      0 1 0 1 2 2      class lies among them. So the sample finds the first other
//     0 2 1 3 1 0      1 2 1 3 0 1      cell of each row and column from both ends, and the convex
//     0 0 3 1 0 0      0 0 3 1 2 1      hull of those.
//
// A small map is read whole, and a large one in a lattice of squares. Which cells are read depends
// on the map's cells alone, and never on how the file is laid out. See journal/fill.md.
#pragma once

#include <set>

#include "grid/fill_tiles.h"
#include "grid/row_span.h"
#include "grid/source.h"

namespace patchcensus {

// The rim is the first cell with data from each end of each row and column.
struct Lie {
  double of_rim = 0;
  double of_cells = 0;     // With data.
  double beyond_hull = 0;  // The share of the cells with data that the others' hull leaves out.
  double inland = 0;       // The share of its own cells that have others on all four sides.
  double straight = 0;     // The others' longest straight edge towards it, over the shorter side.
  double level = 0;        // Likewise along a row or a column, where it may lie within the hull.
  int corners = 0;
  bool is_cropped = false;  // The others reach all four sides, unlike an island.
  uint64_t cells = 0;
  uint64_t other_cells = 0;

  // Cells that differ from their western and northern neighbours. A drawn rectangle has one.
  uint64_t starts = 0;
  uint64_t other_starts = 0;
};

// The cells of a rectangle that a job counts, in row-major order.
using SpansIn = std::function<std::vector<RowSpan>(const Rect&)>;

class FillSample {
 public:
  static constexpr int most_across = 9;

  // With that many squares along each side. Cells that cannot be read are left to the job that
  // needs them, so only an outage is an error.
  [[nodiscard]] static Result<FillSample> of(const CellSource& map, int across);

  // Adds squares on the edge of a value, where that runs between two squares of the lattice.
  [[nodiscard]] Result<> trace(Code code, const CellSource& map);

  // All other cells become no-data.
  [[nodiscard]] FillSample within(const SpansIn& spans_in) const;

  // Of the codes from `low` to `high` together.
  [[nodiscard]] Lie lie_of(Code low, Code high) const;
  [[nodiscard]] std::map<Code, double> shares_of_rim() const;

  // The mean length of the straight edges between values, in cells. Infinite if they are few.
  [[nodiscard]] double grain() const;
  [[nodiscard]] TileSearch search_for_tiles() const;

  [[nodiscard]] const std::set<Code>& seen() const { return seen_; }
  [[nodiscard]] bool has_no_data() const { return has_no_data_; }
  [[nodiscard]] bool has_empty_square() const { return has_empty_square_; }
  [[nodiscard]] bool is_partial() const { return is_partial_; }
  [[nodiscard]] bool has_every_cell() const { return has_every_cell_; }

 private:
  struct Square {
    Rect rect;
    std::vector<Code> codes;
  };

  struct Front {
    int64_t depth = 0;  // From the map's side.
    Code code = no_data;
    bool follows_data = false;  // Within its square.
  };
  using Fronts = std::map<int64_t, Front>;  // By row or column.

  // The first cell with data from the west, east, north or south, passing over those codes.
  [[nodiscard]] Fronts fronts(int side, Code low, Code high) const;
  [[nodiscard]] Result<Square> read(const Rect& rect, const CellSource& map);

  Shape shape_;
  Shape lattice_;             // The squares of the lattice come first, in row-major order.
  int64_t shorter_side_ = 0;  // Of those together.
  std::vector<Square> squares_;
  std::set<Code> seen_;
  bool has_no_data_ = false;
  bool has_empty_square_ = false;
  bool is_partial_ = false;
  bool has_every_cell_ = false;
};

}  // namespace patchcensus
