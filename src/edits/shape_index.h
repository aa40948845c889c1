// Placed shapes in an R-tree, so that a rectangle costs only what lies near it.
#pragma once

#include <functional>
#include <memory>

#include "edits/shapes.h"
#include "grid/map_info.h"
#include "grid/row_span.h"

namespace patchcensus {

// For many threads at once.
class ShapeIndex {
 public:
  ShapeIndex() = default;  // Of no shapes.

  // The shapes are placed, as in edits/changes.h.
  [[nodiscard]] static Result<ShapeIndex> of(Shapes shapes, const MapInfo& map);

  // False only if no shape takes a cell of `rect`.
  [[nodiscard]] bool may_touch(const Rect& rect) const;

  // Gives the cells of `rect` that each pen takes, in the pens' order. Spans may overlap.
  using Draw = std::function<Result<>(Code code, std::span<const RowSpan> spans)>;
  [[nodiscard]] Result<> draw(const Rect& rect, const Draw& take) const;

 private:
  struct Tree;
  std::shared_ptr<const Tree> tree_;
};

}  // namespace patchcensus
