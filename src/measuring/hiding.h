// Decides which cells a halo can do without, on a plane (halo.h) or on the globe (hidden_runs.h).
#pragma once

#include "measuring/hidden_runs.h"
#include "measuring/tile_pieces.h"

namespace patchcensus {

class Hiding {
 public:
  // Requires: `job` outlives it.
  explicit Hiding(const MeasureContext& job);

  // Over fewer columns than these, the ground is flat enough for the arguments of the plane.
  [[nodiscard]] int64_t flat_cols() const { return flat_cols_; }

  // Drops a side's outermost runs that others hide from both sides. Those are most of them.
  void drop_hidden(LabelledRuns& runs, Side side, const Rect& rect) const;

  // For each class, the hidden runs that can see out of the tile. Their entries are pieces.
  [[nodiscard]] std::map<Code, HiddenRuns> hidden_in_tile(const TilePieces& pieces) const;

  // Adds the cells of `back` that `front` covers but that may see past it. They are the outermost
  // runs on one upright `side` of the two halves of `rect`, and `facing` are those that face
  // `back`.
  void add_covered(const LabelledRuns& back, const LabelledRuns& facing, const LabelledRuns& front,
                   Side side, const Rect& rect, HiddenRuns& hidden) const;

 private:
  struct Seen;

  [[nodiscard]] Seen seen_from(Side side, const Rect& rect, const CellRun& run) const;
  [[nodiscard]] bool is_held_twice(int64_t col, int64_t end_col) const;
  [[nodiscard]] bool may_see_past(const CellRun& run, int64_t gap_cols) const;
  [[nodiscard]] HiddenRun with_sight(const LabelledRun& run, int64_t gap_cols) const;

  const MeasureContext& job_;
  int64_t flat_cols_ = max_side_cells;
  double margin_ = 1 - 1e-9;  // A hider's squared distances must be below this share of a cell's.
  bool overlaps_ = false;
};

}  // namespace patchcensus
