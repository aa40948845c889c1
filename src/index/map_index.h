// The index of an imported map, as a census sees it. It is a cache: that of any pack may be
// missing, and a census then labels the cells instead.
//
// A pack that a job covers whole is counted from its graph (graph/format.h). A graph does not say
// where its nodes lie, so where a window or a region cuts a pack, its chips are used
// (chips/chip.h).
#pragma once

#include "chips/pack_chips.h"
#include "graph/load.h"
#include "grid/row_span.h"

namespace patchcensus {

inline constexpr int64_t pack_side = 1 << batch_side_bits;

class MapIndex {
 public:
  virtual ~MapIndex() = default;

  // Whether `rect` lies within one pack, and that pack's index is ready.
  [[nodiscard]] virtual bool covers(const Rect& rect) const = 0;

  // False unless `rect` is a whole pack, and its graph is ready and intact.
  [[nodiscard]] virtual bool load_graph_of(const Rect& rect, const Reclass& reclass,
                                           Connectivity rule, LoadedGraph& graph) const = 0;

  // Null unless the chips of `rect` are ready and intact. They last until this thread asks again.
  [[nodiscard]] virtual const PackChips* chips_of(const Rect& rect) const = 0;

  // The cells of `rect` that belong to the landscape, in row-major order.
  [[nodiscard]] virtual std::vector<RowSpan> spans_of(const Rect& rect) const = 0;
};

}  // namespace patchcensus
