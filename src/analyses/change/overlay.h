// Lays the patches of two maps over each other, within one leaf.
//
// It goes down to the tiles as census/descent.h does, but on both maps in step. Memory follows the
// leaf's rim.
#pragma once

#include "analyses/change/fates.h"
#include "merge/hand_down.h"

namespace patchcensus {

// What each piece of a patch is told.
struct WholePatch {
  Place first = 0;
  uint64_t cells = 0;

  auto fields() { return std::tie(first, cells); }
};

// What to hand down for each patch that a merge has closed (FactsOfClosed in merge/hand_down.h).
[[nodiscard]] Result<std::vector<WholePatch>> as_whole(Halves halves, std::span<const Patch> closed,
                                                       Joined& joined);

// For each of the open patches of a rectangle's summary, in their order.
using Rims = ByDate<std::vector<WholePatch>>;

struct UnfinishedPatch {
  LinkedPatch seen;
  uint64_t cells_in_all = 0;

  auto fields() { return std::tie(seen, cells_in_all); }
};

// The patches that have cells both inside and outside a rectangle.
struct UnfinishedPatches {
  std::map<std::pair<Date, Place>, UnfinishedPatch> patches;

  // If that was the patch's last piece, the patch goes to the table.
  [[nodiscard]] Result<> add(Date date, const UnfinishedPatch& piece, FateTable& table);
};

[[nodiscard]] Result<UnfinishedPatches> overlay(const Inputs& inputs, const Rect& rect, Rims rims,
                                                FateTable& table, LeafWatch& watch);

}  // namespace patchcensus
