// From a tile's cells to its summary.
#pragma once

#include "grid/patch_batch.h"
#include "grid/summary.h"
#include "label/scan.h"

namespace patchcensus {

// Keeps its memory from tile to tile. One for each thread.
class Labeler {
 public:
  // A patch that it closes goes either to `enclosed`, as most do, or to the findings.
  // Requires: `tile` lies within `cells` and the frame, and no class has two bytes (see regroup).
  [[nodiscard]] Summary label_tile(const Cells& cells, const Rect& tile, const Frame& frame,
                                   Findings& findings, const BatchSink& enclosed);

  // The same before any patch is closed: every patch of the tile in row-major order, and all four
  // rims. Until the next call, scan() and patch_of_run() tell which cells each patch has.
  [[nodiscard]] Summary find_patches(const Cells& cells, const Rect& tile, Connectivity rule,
                                     Findings& findings);
  [[nodiscard]] const Scan& scan() const { return scan_; }
  [[nodiscard]] const std::vector<uint8_t>& bytes_seen() const { return bytes_seen_; }
  [[nodiscard]] uint32_t patch_of_run(size_t run) const {
    return patch_of_label_[scan_.run_label[run]];
  }

 private:
  void scan_and_add_up(const Cells& cells, const Rect& tile, Connectivity rule, Findings& findings);
  void collect_edges(const Palette& palette, Findings& findings);
  void open_rim_patches(const Palette& palette, Summary& summary);
  void hand_over_the_rest(const Palette& palette, const Rect& tile, const BatchSink& enclosed);

  Scan scan_;
  std::vector<uint32_t> root_of_label_;
  std::vector<uint32_t> patch_of_label_;
  std::vector<uint8_t> bytes_seen_;
  std::array<uint32_t, 256> labels_of_byte_{};  // Zeros between tiles.

  // The columns of the batches. Each byte has a stretch of them, with a slot for each label.
  std::array<std::vector<uint32_t>, 4> columns_;
  std::array<uint32_t, 256> first_slot_{};
  std::array<uint32_t, 256> next_slot_{};
};

// The summary of a rectangle of any size that one code, or no_data, fills.
// Requires: a class also fills all that lies within the frame's edge depth of it.
[[nodiscard]] Summary label_uniform(Code code, const Rect& rect, const Frame& frame,
                                    Findings& findings);

}  // namespace patchcensus
