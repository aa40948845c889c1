// From a chip's cells to the lists that are stored.
#pragma once

#include "index/chips/scan_chip.h"

namespace patchcensus {

// Keeps its memory from chip to chip.
class ChipDrafter {
 public:
  // Of the pack, with no-data.
  explicit ChipDrafter(size_t classes) : classes_(classes) {}

  // For the caller to fill with class numbers, before each draft.
  [[nodiscard]] uint8_t* cells() { return scan_.cells(); }

  // `ground` is null on a projected map.
  [[nodiscard]] ChipDraft draft(const StripGround* ground);

 private:
  struct Touch {
    uint16_t a = 0;  // The lower node.
    uint16_t b = 0;
    uint32_t level_faces = 0;
    uint32_t upright_faces = 0;
    uint64_t length = 0;
  };

  void draft_runs(ChipDraft& chip) const;
  [[nodiscard]] bool draft_nodes(const StripGround* ground, ChipDraft& chip);
  void draft_rims(ChipDraft& chip) const;
  void find_touches(const StripGround* ground, size_t nodes);
  void draft_links(const StripGround* ground, ChipDraft& chip);
  static void draft_touch(Touch touch, const StripGround* ground, ChipDraft& chip);

  size_t classes_;
  ChipScan scan_;
  Pieces pieces_;
  ChipRims rims_;
  std::vector<uint16_t> node_of_piece_;
  std::vector<RimRun> runs_;  // Each names itself in place of a patch.
  std::vector<Touch> touches_;
  std::vector<uint16_t> touch_of_nodes_;  // One more than its index, at [a * nodes + b].
};

}  // namespace patchcensus
