#include "grid/chunk_cache.h"

#include "grid/paste.h"

namespace patchcensus {
namespace {

// Sixteen chunks, and the ring around them that a margin reaches into.
constexpr uint64_t most_cells = 36 << 20;

}  // namespace

Result<> ChunkCache::read(const Rect& rect, Cells& cells) const {
  Paste paste(rect, cells);
  for (const Rect& part : tiles_of(rect, chunk_shape())) {
    TRY_ASSIGN(const Cells* chunk, chunk_at(part.col, part.row));
    TRY(paste.add(*chunk));
  }
  return {};
}

Result<const Cells*> ChunkCache::chunk_at(int64_t col, int64_t row) const {
  const Rect whole = tile_at(col, row, chunk_shape());
  auto place = std::ranges::find(chunks_, whole, &Chunk::whole);
  if (place == chunks_.end()) {
    if (chunks_.size() < 3 || chunks_.size() < most_cells / whole.cell_count()) {
      chunks_.emplace_back();
    }
    place = std::prev(chunks_.end());
    place->whole = {};
    TRY(source_.read(intersect(whole, info().rect()), place->cells));
    place->whole = whole;
  }
  chunks_.splice(chunks_.begin(), chunks_, place);
  return &chunks_.front().cells;
}

}  // namespace patchcensus
