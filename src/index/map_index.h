// The index of an imported map, as a census sees it: a fold (index/fold.h) for each pack.
//
// It is a cache, so any pack's fold may be missing, and a census then labels the cells instead. It
// does the same where a window or a region cuts a pack, since a fold does not say where its
// patches lie.
#pragma once

#include "grid/patch_batch.h"
#include "grid/reclass.h"
#include "grid/rect.h"

namespace patchcensus {

struct FoldQuery;
struct LoadedFold;

inline constexpr int64_t pack_side = 1 << batch_side_bits;

class MapIndex {
 public:
  virtual ~MapIndex() = default;

  // False unless `rect` is a whole pack, and its fold is ready and intact.
  [[nodiscard]] virtual bool load_fold_of(const Rect& rect, const FoldQuery& query,
                                          LoadedFold& fold) const = 0;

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
