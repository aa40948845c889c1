// The slow, obvious twin of paint/: the two passes of Rosenfeld and Pfaltz (1966).
//
// The first pass gives each cell a number, and notes which numbers touch. The second gives out the
// same numbers again, and by then each is known to belong to one patch. Memory follows the number
// of patches.
#pragma once

#include <vector>

#include "grid/frame.h"

namespace patchcensus {

class PlainNamer {
 public:
  explicit PlainNamer(const Frame& frame);

  // Takes each row of the landscape from top to bottom, and then each row again. The second time,
  // it returns the first cell of each cell's patch; what it says of no-data means nothing.
  [[nodiscard]] std::vector<Place> add_row(const std::vector<Code>& codes);

 private:
  struct Cell {
    Code code = no_data;
    size_t number = 0;
  };

  void add_cell(size_t x, Code code);
  void join_ends();
  size_t lowest_joined_to(size_t number);

  Rect bounds_;
  Connectivity rule_;
  bool wraps_;
  int64_t row_;
  std::vector<Cell> above_;  // Both rows have one more cell at either end, as in PlainLabeler.
  std::vector<Cell> here_;
  size_t next_number_ = 0;
  std::vector<Place> first_cell_;  // For each number.
  std::vector<size_t> joined_to_;
};

}  // namespace patchcensus
