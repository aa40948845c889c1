// Keeps a job's measures in step with labeling and merging.
//
// Each tile and each merge takes the same steps. It gathers the pieces of each patch into one
// entry, compares neighbours if a measure needs that, turns the entries that are finished into
// rows, and leaves the rest with the summary. Most patches are finished within one tile, and go
// straight to their rows without an entry.
//
// A patch is finished once it is closed and nothing outside the rectangle is near enough to matter.
// So a patch may wait beyond its last merge, but only if it lies near a rim.
//
// A measure that needs whole patches takes two passes. The first only scouts: it finds the facts of
// the patches that cross seams. In the second, each tile is told those, so pieces have their final
// names from the start.
#pragma once

#include "label/scan.h"
#include "measuring/measured_part.h"
#include "merge/hand_down.h"

namespace patchcensus {

struct LabeledTile {
  const Cells& cells;
  const Scan& scan;
  std::span<const Patch> closed;
  // In a second pass: of the whole of each open patch, and then of each open group if the scouts
  // have looked for those.
  std::span<const PatchFacts> rim;
};

class TilePieces;

// For one thread. Both methods set the `measured` of the new summary, and append to `rows`.
class Measurer {
 public:
  // It calls `drain`, if given, to have `rows` emptied when they grow long within one step.
  // Requires: `measures` and `rows` outlive it.
  Measurer(const MeasureSet& measures, MeasuredRows& rows, std::function<Result<>()> drain = {})
      : measures_(measures),
        needs_(measures.needs()),
        job_(measures.context()),
        rows_(rows),
        drain_(std::move(drain)) {}

  [[nodiscard]] Result<> measure_tile(const LabeledTile& tile, Summary& summary) const;

  // `closed` are the patches that the merge has closed.
  [[nodiscard]] Result<> merge(Halves halves, std::span<const Patch> closed, Joined& joined) const;

 private:
  // The name of the patch that a piece belongs to, and how far east it lies in that patch.
  struct Placement {
    Place patch = 0;
    int64_t shift_cols = 0;
  };

  // A piece that gets an entry.
  struct HeldPiece {
    uint32_t number = 0;
    const Patch* sums = nullptr;
    bool is_open = false;
    const PatchFacts* whole = nullptr;  // If the tile was told of its patch.
    Place group = 0;
  };

  Result<std::vector<Place>> name_groups(const LabeledTile& tile, const TilePieces& pieces,
                                         const Summary& summary, MeasuredPart& part) const;
  void join_groups(Halves halves, size_t closed_patches, Joined& joined, MeasuredPart& part) const;
  std::vector<uint32_t> hold(std::span<const HeldPiece> held, const TilePieces& pieces,
                             const Cells& cells, MeasuredPart& part) const;
  [[nodiscard]] std::vector<Placement> place_entries(Halves halves, std::span<const Patch> closed,
                                                     const Joined& joined) const;
  std::vector<uint32_t> make_entries(const std::vector<Placement>& placements,
                                     MeasuredPart& part) const;
  Result<> settle_links(MeasuredPart& part, std::span<const PatchLink> links) const;
  Result<> settle_outline(const PatchFacts& patch, bool is_finished, const Rect& rect,
                          HeldCorners& held) const;
  Result<> settle(MeasuredPart part, bool is_last, Summary& summary) const;

  const MeasureSet& measures_;
  const MeasureNeeds& needs_;
  const MeasureContext& job_;
  MeasuredRows& rows_;
  std::function<Result<>()> drain_;
};

// The FactsOfClosed of a scouting pass. Those of groups follow those of patches.
[[nodiscard]] Result<std::vector<PatchFacts>> scout_merge(const MeasureSet& scouts, Halves halves,
                                                          std::span<const Patch> closed,
                                                          Joined& joined);

}  // namespace patchcensus
