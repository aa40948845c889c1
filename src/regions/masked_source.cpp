#include "regions/masked_source.h"

#include <algorithm>
#include <cstring>

#include "base/check.h"
#include "grid/paste.h"

namespace patchcensus {
namespace {

// A pack's 16 chunks, and the ring around them that a halo reaches into.
constexpr uint64_t shelf_cells = 36 << 20;

}  // namespace

Result<const ChunkShelf::Chunk*> ChunkShelf::chunk_at(int64_t col, int64_t row) {
  const Rect whole = tile_at(col, row, source_.chunk_shape());
  auto place = std::ranges::find(chunks_, whole, &Chunk::whole);
  if (place == chunks_.end()) {
    if (chunks_.size() < 3 || chunks_.size() < shelf_cells / whole.cell_count()) {
      chunks_.emplace_back();
    }
    place = std::prev(chunks_.end());
    place->whole = {};
    TRY(source_.read(intersect(whole, source_.info().rect()), place->cells));
    TRY_ASSIGN(place->no_data_byte, byte_for_no_data(place->cells));
    place->cells.palette[place->no_data_byte] = no_data;
    place->whole = whole;
  }
  chunks_.splice(chunks_.begin(), chunks_, place);
  return &chunks_.front();
}

std::optional<Code> MaskedSource::uniform_code(const Rect& rect) const {
  const Coverage coverage = mask_.coverage_of(rect);
  if (coverage == Coverage::none) return no_data;
  const auto code = shelf_.source().uniform_code(rect);
  return coverage == Coverage::all || code == no_data ? code : std::nullopt;
}

Result<> MaskedSource::read(const Rect& rect, Cells& cells) const {
  CHECK(mask_.rect().contains(rect), "{} was read through a mask of {}", to_string(rect),
        to_string(mask_.rect()));
  if (tile_at(rect.col, rect.row, chunk_shape()).contains(rect)) {
    return read_within_chunk(rect, cells);
  }
  thread_local Cells piece;
  Paste paste(rect, cells);
  for (const Rect& part : tiles_of(rect, chunk_shape())) {
    TRY(read_within_chunk(part, piece));
    TRY(paste.add(piece));
  }
  return {};
}

Result<> MaskedSource::read_within_chunk(const Rect& rect, Cells& cells) const {
  TRY_ASSIGN(const ChunkShelf::Chunk* chunk, shelf_.chunk_at(rect.col, rect.row));
  cells.reset(rect);
  cells.palette = chunk->cells.palette;
  std::memset(cells.data(), chunk->no_data_byte, rect.cell_count());
  for (const RowSpan& span : mask_.spans_of_rows(rect.row, rect.end_row())) {
    const int64_t col = std::max<int64_t>(span.col, rect.col);
    const int64_t count = std::min<int64_t>(span.end_col, rect.end_col()) - col;
    if (count > 0) std::memcpy(cells.at(col, span.row), chunk->cells.at(col, span.row), count);
  }
  return {};
}

}  // namespace patchcensus
