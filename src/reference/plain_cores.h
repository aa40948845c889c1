// The plain labeler, with core areas if the frame asks for them. It holds each row back until it
// has seen the rows within the edge depth below, and tries every cell of the diamond or the circle
// around a cell.
#pragma once

#include <deque>

#include "grid/summary.h"
#include "reference/plain_labeler.h"

namespace patchcensus {

class PlainCoreLabeler {
 public:
  explicit PlainCoreLabeler(const Frame& frame);

  // Takes the next row of the landscape, and appends the patches and cores that are now complete.
  void add_row(std::vector<Code> codes, Findings& findings);

  // After the last row: the rest of them, and all the edges.
  void finish(Findings& findings);

 private:
  void find_reaches();
  [[nodiscard]] bool is_core(int64_t x) const;
  void credit(const std::vector<Patch>& cores, Findings& findings);

  int64_t depth_;
  GroundCircle circle_;
  int64_t row_;                   // The one to label next.
  std::vector<int64_t> reaches_;  // How far the edge depth reaches along each of `rows_`.
  int64_t cols_;
  bool wraps_;
  int64_t rows_to_wait_;
  std::deque<std::vector<Code>> rows_;  // The row to label next, with `depth_` on either side.
  PlainLabeler of_patches_;
  PlainLabeler of_cores_;
};

}  // namespace patchcensus
