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
  // Requires: no class has two bytes (see regroup), `tile` lies within the frame, and `cells` hold
  // the tile and all of the landscape within the frame's edge depth of it.
  [[nodiscard]] Summary label_tile(const Cells& cells, const Rect& tile, const Frame& frame,
                                   Findings& findings, const BatchSink& enclosed);

  // The same before any patch is closed, and without cores: every patch of the tile in row-major
  // order, and all four rims. Until the next call, scan() and patch_of_run() tell which cells each
  // patch has.
  [[nodiscard]] Summary find_patches(const Cells& cells, const Rect& tile, const Frame& frame,
                                     Findings& findings);

  // The same, but the patches go to `take` one by one, as a list of a city's would take 50 MB.
  [[nodiscard]] std::array<Rim, 4> visit_patches(const Cells& cells, const Rect& tile,
                                                 const Frame& frame, Findings& findings,
                                                 const std::function<void(const Patch&)>& take);

  [[nodiscard]] const Scan& scan() const { return scan_; }
  [[nodiscard]] uint32_t patch_of_run(size_t run) const {
    return patch_of_label_[scan_.run_label[run]];
  }

 private:
  void scan_and_add_up(const Cells& cells, const Rect& tile, const Frame& frame,
                       Findings& findings);
  void number_patches(const Palette& palette, Summary& summary, const auto& take);
  void collect_edges(const Palette& palette, Findings& findings);
  [[nodiscard]] Patch patch_of(uint32_t root, Code code, const Rect& tile) const;
  uint32_t open_patch_of_run(uint32_t run, const Palette& palette, Summary& summary);
  void add_cores(const Cells& cells, const Frame& frame, Summary& summary);
  void hand_over_the_rest(const Palette& palette, const Rect& tile, const BatchSink& enclosed);

  Scan scan_;
  std::vector<uint32_t> root_of_label_;
  std::vector<uint32_t> patch_of_label_;
  std::vector<uint8_t> bytes_seen_;
  std::array<uint32_t, 256> labels_of_byte_{};  // Zeros between tiles.
  bool on_ground_ = false;

  // The columns of the batches. Each byte has a stretch of them, with a slot for each label.
  std::array<std::vector<uint32_t>, 4> columns_;
  std::array<std::vector<uint64_t>, 2> ground_columns_;
  std::array<uint32_t, 256> first_slot_{};
  std::array<uint32_t, 256> next_slot_{};
};

// The summary of a rectangle of any size that one code, or no_data, fills.
// Requires: a class also fills all that lies within the frame's edge depth of it.
[[nodiscard]] Summary label_uniform(Code code, const Rect& rect, const Frame& frame,
                                    Findings& findings);

}  // namespace patchcensus
