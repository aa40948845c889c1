// Finds the missing tiles of a mosaic: rectangles of one value that cut the land off straight.
//
//     1 0 1 1 0 1 1 0      It keeps the long runs of one value on some of the rows and columns, in
//     1 1 0 0 0 0 1 1      whatever pieces and order the cells are read. Beside a missing tile,
//     0 1 0 0 0 0 0 1      many such runs end at the very same place, and none before. Land does
//     not 0 0 0 0 0 0 1 0      do that, unless all its edges are straight. See journal/fill.md.
#pragma once

#include "base/bytes.h"
#include "grid/source.h"

namespace patchcensus {

class TileSearch {
 public:
  explicit TileSearch(Shape map = {}) : map_(map) {}

  // Requires: `cells` hold `rect`.
  void add(const Rect& rect, const Cells& cells);
  void add(const Rect& rect, std::span<const Code> codes);
  void add(const Rect& rect, Code code);
  void add(const TileSearch& other);

  // What others need to know of that part of the map.
  [[nodiscard]] TileSearch within(const Rect& rect) const;

  void write(Writer& out) const;
  [[nodiscard]] static TileSearch read(Reader& in, Shape map);

  // The likeliest first. `grain` is the mean length of the land's straight edges, in cells.
  [[nodiscard]] std::vector<Rect> tiles(double grain) const;

  struct Run {
    int64_t line = 0;  // A row or a column.
    int64_t start = 0;
    int64_t end = 0;
    Code code = no_data;
    auto operator<=>(const Run&) const = default;
  };

 private:
  void scan(const Rect& rect, const auto* first, int64_t stride, const auto& code_of);

  Shape map_;
  std::array<std::vector<Run>, 2> runs_;  // Along rows, and along columns.
};

}  // namespace patchcensus
