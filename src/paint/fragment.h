// Some blocks of a labelled map, compressed exactly as they will lie in the TIFF file.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "paint/layout.h"

namespace patchcensus {

// The labels of a rectangle of cells, row after row.
struct Canvas {
  Rect rect;
  std::vector<double> labels;
};

struct LabelFragment {
  struct Tile {
    uint32_t number = 0;
    uint32_t offset_bytes = 0;  // Into `data`. Tiles that are alike may share their bytes.
    uint32_t size_bytes = 0;
  };

  uint64_t blocks = 0;  // It counts those of no-data too, which have no tiles.
  std::vector<Tile> tiles;
  std::string data;

  void append(const LabelFragment& other);
};

using FragmentSink = std::function<Result<>(const LabelFragment&)>;

// Both require that the rectangle is made of whole blocks, as far as the bounds allow.
[[nodiscard]] LabelFragment compress_canvas(const Canvas& canvas, const LabelLayout& layout);
[[nodiscard]] LabelFragment compress_uniform(const Rect& rect, double label,
                                             const LabelLayout& layout);

}  // namespace patchcensus
