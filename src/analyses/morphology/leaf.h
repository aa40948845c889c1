// The work of one leaf, in either pass: from its rectangle down to chunks, which are read at once,
// and from those to tiles.
//
// As in census/descent.h, the second pass summarizes a rectangle's parts anew, a few hundred at a
// time, since keeping every tile's summary would take memory in step with the area.
#pragma once

#include "analyses/morphology/tile.h"

namespace patchcensus::morphology {

// What is read at once, on a grid that starts at the landscape's corner.
[[nodiscard]] Shape chunk_shape(const Inputs& inputs);

// For one thread.
class Leaf {
 public:
  // Requires: all three outlive it.
  Leaf(const Inputs& inputs, const MorphologyQuestion& asked, LeafWatch& watch);

  [[nodiscard]] Result<KeyedPieces> summarize(const Rect& rect);

  // `keys` are the final ones of its summary's pieces.
  [[nodiscard]] Result<> classify(const Rect& rect, std::span<const Key> keys, Sums& sums,
                                  Outputs& outputs);

 private:
  // In these, `is_read` says that the rectangle lies within the chunk that was read last.
  Result<KeyedPieces> summarize(const Rect& rect, bool is_read);
  Result<> classify(const Rect& rect, bool is_read, std::span<const Key> keys, Sums& sums,
                    Outputs& outputs);
  [[nodiscard]] std::vector<Rect> parts_of(const Rect& rect, bool is_read) const;
  Result<std::vector<KeyedPieces>> summaries_of(const std::vector<Rect>& parts, bool is_read);
  Result<> read_chunk(const Rect& rect);
  Result<> classify_tile(const Rect& rect, std::span<const Key> keys, Sums& sums, bool has_map);

  // Much of a continent's map is sea, and need not be read.
  [[nodiscard]] std::optional<Class> class_without_forest(const Rect& rect) const;
  [[nodiscard]] KeyedPieces one_gap(const Rect& rect) const;
  Result<> classify_gap(const Rect& rect, Class first_class, std::span<const Key> keys, Sums& sums,
                        Outputs& outputs);

  Result<> note_progress(uint64_t cells);

  const Inputs& inputs_;
  const MorphologyQuestion& asked_;
  LeafWatch& watch_;
  Overlap overlap_;
  Tile tile_;
  Cells chunk_;
  Canvas<uint8_t> canvas_;   // Of the chunk.
  uint64_t cells_left_ = 0;  // Of the leaf, which have not been reported as done.
  uint64_t visits_ = 1;      // How often each cell of it may be labeled.
};

}  // namespace patchcensus::morphology
