// The graphs that a source of cells has ready. They are a cache: any of them may be missing, and a
// census then labels the cells instead.
//
// A graph cannot be cut, since it does not say where its nodes lie. So there are graphs of two
// sizes. A whole map is counted from those of its packs. A window or a region uses the graphs of
// the blocks that lie wholly inside it, and needs cells only where its border cuts a block.
#pragma once

#include "graph/load.h"

namespace patchcensus {

inline constexpr int64_t pack_side = 4096;
inline constexpr int64_t block_side = 256;

class GraphIndex {
 public:
  virtual ~GraphIndex() = default;

  // Whether `rect` lies within one pack, and the graphs of that pack are ready.
  [[nodiscard]] virtual bool covers(const Rect& rect) const = 0;

  // False unless `rect` is exactly a pack or a block, and has a graph that is ready and intact.
  [[nodiscard]] virtual bool load(const Rect& rect, const Reclass& reclass, Connectivity rule,
                                  LoadedGraph& graph) const = 0;
};

}  // namespace patchcensus
