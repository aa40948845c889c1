// Turns the pieces of a pocket into records.
//
// A piece is a closed patch in the jobs where it joins none of its hubs. In the others it belongs
// to the first hub that it joins, and links that hub to the rest. The busiest hub comes first, so
// that the terms of many pockets fall together.
//
// A term's condition has no `out`, which lets far more of them be added up. To do without, "if a
// and not b" is filed as "if a" less "if a and b". In general that is inclusion and exclusion: for
// each subset of `out`, a term under `in` and that subset, whose sign changes with each class.
#pragma once

#include "index/build/pieces.h"
#include "index/build/records.h"

namespace patchcensus::fold {

// Keeps its memory from pocket to pocket.
class FateFiler {
 public:
  // Requires: all outlive this.
  FateFiler(const PocketPieces& pocket, HubRecords& records, ClosedPatches& closed)
      : pocket_(pocket), records_(records), closed_(closed) {}

  // For the pocket that has just been listed.
  void file();

 private:
  static constexpr size_t term_slots = most_pocket_links * local_masks;

  [[nodiscard]] LocalMask classes_of(Bits hubs) const;
  void file_closed(const Piece& piece);
  void give_to_hubs(const Piece& piece);
  [[nodiscard]] bool is_new(size_t hub, size_t other_hub, LocalMask in);
  void add_term(size_t hub, LocalMask in, const Row& term);

  const PocketPieces& pocket_;
  HubRecords& records_;
  ClosedPatches& closed_;
  std::vector<Uint128> linked_;  // For two hubs, a bit for each mask under which they are.
  std::vector<Row> terms_ = std::vector<Row>(term_slots);  // By hub and mask.
  std::array<uint16_t, term_slots + 1> used_slots_{};
  size_t slots_used_ = 0;
};

}  // namespace patchcensus::fold
