// The corners of a patch that is not finished yet.
//
// A long seam can have hundreds of millions waiting on it, and how many depends on where it falls.
// So there is no limit on them, which would let the tiling decide whether a job succeeds. Instead
// they are packed to 3 bytes each or less, and a merge shares them with its halves.
#pragma once

#include <memory>

#include "outlines/corners.h"

namespace patchcensus {

class HeldCorners {
 public:
  HeldCorners() = default;
  explicit HeldCorners(Corners corners) : loose_(std::move(corners)) {}

  [[nodiscard]] uint64_t size() const { return packed_count_ + loose_.size(); }

  // Requires: the runs are in row-major order.
  void add(std::span<const CellRun> runs) { add_corners(runs, loose_); }
  void add(const HeldCorners& more);

  // For a patch that must wait. It leaves a few corners as they are.
  void pack();

  // It leaves this empty. Requires: they all lie in `rect` or on its rim.
  [[nodiscard]] Corners take(const Rect& rect);

  friend void write(Writer& out, const HeldCorners& corners);
  friend HeldCorners read_held_corners(Reader& in, const Rect& rect);

 private:
  std::vector<std::shared_ptr<const std::string>> packed_;
  uint64_t packed_count_ = 0;
  Corners loose_;
};

[[nodiscard]] HeldCorners read_held_corners(Reader& in, const Rect& rect);

}  // namespace patchcensus
