// Some blocks of a raster, compressed exactly as they will lie in the TIFF file.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "outputs/raster_layout.h"

namespace patchcensus {

// The values of a rectangle of cells, row after row: bytes, uint32_t, floats or doubles.
template <class Value>
struct Canvas {
  Rect rect;
  std::vector<Value> values;
};

struct RasterFragment {
  struct Tile {
    uint32_t number = 0;
    uint64_t offset_bytes = 0;  // Into `data`. Tiles that are alike may share their bytes.
    uint32_t size_bytes = 0;
  };

  uint64_t blocks = 0;  // It counts those of no-data too, which have no tiles.
  std::vector<Tile> tiles;
  std::string data;

  // Takes the tiles of one level. The first level also takes the count of blocks.
  void append(const RasterFragment& other, const RasterLayout& layout, size_t level);
};

using FragmentSink = std::function<Result<>(const RasterFragment&)>;

// Both require that the rectangle is made of whole blocks, as far as the bounds allow. The values
// are cast to the layout's type.
template <class Value>
[[nodiscard]] RasterFragment compress_canvas(const Canvas<Value>& canvas,
                                             const RasterLayout& layout);
[[nodiscard]] RasterFragment compress_uniform(const Rect& rect, double value,
                                              const RasterLayout& layout);

}  // namespace patchcensus
