// The slow, obvious twin of label/ and merge/, with which it shares no code.
//
// It takes one row of codes at a time and looks at each cell's neighbours. After each row it
// reports the patches that did not reach that row and forgets them, so its memory follows the
// map's width whatever the height.
#pragma once

#include <map>
#include <vector>

#include "grid/frame.h"

namespace patchcensus {

class PlainLabeler {
 public:
  explicit PlainLabeler(const Frame& frame);

  // Takes the next row of the landscape, and returns the patches that are now complete.
  [[nodiscard]] std::vector<Patch> add_row(const std::vector<Code>& codes);

  // After the last row: the remaining patches, and then all the edges.
  [[nodiscard]] std::vector<Patch> finish();
  [[nodiscard]] std::vector<Edge> edges() const;

  // For each patch that add_row has just returned, a column that it holds in its last row.
  [[nodiscard]] const std::vector<size_t>& last_columns() const { return last_columns_; }
  [[nodiscard]] Patch& patch_in_last_row(size_t column) {
    return pieces_[above_[column + 1].piece].patch;
  }

 private:
  struct Cell {
    Code code = no_data;
    size_t piece = 0;
  };
  struct Piece {
    Patch patch;
    size_t joined_to = 0;  // Itself, until it turns out to be part of another.
  };

  void add_cell(size_t x, Code code);
  void join_ends();
  void count_face(const Cell& a, const Cell& b, bool upright);
  size_t whole_of(size_t piece);
  void join(size_t a, size_t b);
  std::vector<Patch> retire_finished();

  Rect bounds_;
  Connectivity rule_;
  bool wraps_;
  const Ground* ground_;
  int64_t row_;
  // Both rows have one more cell at either end. It is no-data, or if the landscape wraps round the
  // Earth, a copy of the cell at the other end.
  std::vector<Cell> above_;
  std::vector<Cell> here_;
  std::vector<Piece> pieces_;
  std::vector<size_t> last_columns_;
  std::map<std::pair<Code, Code>, Edge> edges_;
};

}  // namespace patchcensus
