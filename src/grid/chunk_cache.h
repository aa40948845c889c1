// Keeps the chunks of a raster file that were read last, so that neighbouring rectangles do not
// decode them again. Unlike other sources, it is for one thread.
#pragma once

#include <list>

#include "grid/source.h"

namespace patchcensus {

class ChunkCache final : public CellSource {
 public:
  explicit ChunkCache(const CellSource& source) : source_(source) {}

  [[nodiscard]] const MapInfo& info() const override { return source_.info(); }
  [[nodiscard]] Shape chunk_shape() const override { return source_.chunk_shape(); }
  [[nodiscard]] Result<> read(const Rect& rect, Cells& cells) const override;
  [[nodiscard]] std::optional<Code> uniform_code(const Rect& rect) const override {
    return source_.uniform_code(rect);
  }

 private:
  struct Chunk {
    Rect whole;
    Cells cells;
  };

  // The chunk that holds this cell. It lasts until the next call.
  [[nodiscard]] Result<const Cells*> chunk_at(int64_t col, int64_t row) const;

  const CellSource& source_;
  mutable std::list<Chunk> chunks_;  // The latest first.
};

}  // namespace patchcensus
