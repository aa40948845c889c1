// The index of an imported map, as a census sees it: a fold (index/fold.h) for each pack.
//
// A fold does not say where its patches lie, so it is of no use where a window or a region cuts a
// pack. A map that gets small regions has chips (index/chips/chip.h) for that.
//
// Both are caches, so either may be missing for any pack, and a census then labels the cells.
#pragma once

#include "grid/patch_batch.h"
#include "grid/reclass.h"
#include "grid/rect.h"
#include "grid/row_span.h"

namespace patchcensus {

struct FoldQuery;
struct LoadedFold;
class PackChips;
class PackedMap;

inline constexpr int64_t pack_side = 1 << batch_side_bits;

// Whose cells a rectangle of a source holds.
struct Origin {
  const PackedMap* map = nullptr;  // Null if any of them may differ from that map's own.
  bool is_cut = false;             // If so, all that lies outside spans_of() is no-data instead.
};

class MapIndex {
 public:
  virtual ~MapIndex() = default;

  // Summaries are remembered and reused only where a source vouches for its cells in this way. It
  // must answer at once, for any rectangle.
  [[nodiscard]] virtual Origin origin_of(const Rect& /*rect*/) const { return {}; }

  // False unless `rect` is a whole pack, and its fold is ready and intact.
  [[nodiscard]] virtual bool load_fold_of(const Rect& rect, const FoldQuery& query,
                                          LoadedFold& fold) const = 0;

  // Null unless `rect` lies within one pack, and its chips are ready and intact. They last until
  // this thread asks again.
  [[nodiscard]] virtual const PackChips* chips_of(const Rect& /*rect*/) const { return nullptr; }

  // Says that a region covers some or all of `rect`, which lies within one pack. The map learns
  // from this whether chips are worth building.
  virtual void note_region_in(const Rect& /*rect*/, Coverage /*coverage*/) const {}

  // The cells of `rect` that belong to the landscape, in row-major order.
  [[nodiscard]] virtual std::vector<RowSpan> spans_of(const Rect& rect) const = 0;

  // As CellSource::read and then regroup (label/regroup.h), but quicker.
  [[nodiscard]] virtual Result<> read_regrouped(const Rect& rect, const Reclass& reclass,
                                                Cells& cells) const = 0;

  // A first column and an end column, outside which `rect` is known to be no-data.
  // Requires: it is not known to be no-data throughout.
  [[nodiscard]] virtual std::pair<int64_t, int64_t> columns_with_data(const Rect& rect) const {
    return {rect.col, rect.end_col()};
  }
};

}  // namespace patchcensus
