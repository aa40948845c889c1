// The objects of a series' history. docs/internals/formats.md gives their layouts.
//
//     head           the maps that it holds, what their manifests say of them, and a list of pages
//     COL-ROW.page   for 32 x 32 packs: the sizes of their tiles
//     PACK.history   a pack's 4 x 4 tiles, each with its blocks in every year (block_history.h)
//
// A worker keeps the head and the pages, which take 40 bytes for a pack of land. So a new place in
// all years is one round trip, with one read for each pack that it touches (journal/histories.md).
// A pack or a page that one code fills in every year has no object.
#pragma once

#include "packed/manifest.h"

namespace patchcensus {

inline constexpr Shape history_tile{1024, 1024};
inline constexpr Shape history_page{32 * pack_side, 32 * pack_side};

// It leaves bytes for no-data and for the classes of edits.
inline constexpr size_t most_classes_of_a_history = 240;

struct HistoryYear {
  std::string folder;       // Of its map. Each version of a map has another.
  std::string description;  // As description_of_manifest gives it.
};

struct HistoryHead {
  std::string folder;
  std::vector<HistoryYear> years;  // The last by name comes first.

  // The rest is empty if the series is not worth a history.
  Shape shape;
  std::vector<Code> codes;                 // The classes of all years, ascending, and no_data.
  std::vector<std::optional<Code>> pages;  // The code that fills each, in row-major order.

  [[nodiscard]] bool has_cells() const { return !codes.empty(); }
  [[nodiscard]] Rect rect() const { return {0, 0, shape.cols, shape.rows}; }

  // Of the folder, the years and the codes. Every page and tile is checked against it.
  [[nodiscard]] uint64_t key() const;
};

struct PackOfHistory {
  std::optional<Code> uniform;

  // Where each tile ends in the object. All are zero for a pack that was too large to be kept.
  std::array<uint32_t, pack_side / history_tile.cols*(pack_side / history_tile.rows)> ends{};
};

// In row-major order.
using HistoryPage = std::vector<PackOfHistory>;

// The square of that grid which holds the first cell of `part`, cut to `whole`.
[[nodiscard]] inline Rect square_at(const Rect& part, Shape step, const Rect& whole) {
  return intersect(tile_at(part.col, part.row, step), whole);
}

// Where that square comes in tiles_of(whole, step). Requires: `whole` begins on a line of the grid.
[[nodiscard]] inline size_t number_of_square(const Rect& part, Shape step, const Rect& whole) {
  return (part.row - whole.row) / step.rows * divide_up(whole.cols, step.cols) +
         (part.col - whole.col) / step.cols;
}

// Of the page or the pack that holds the first cell of `part`.
[[nodiscard]] std::string page_name(const Rect& part);
[[nodiscard]] std::string pack_history_name(const Rect& part);

[[nodiscard]] std::string encode(const HistoryHead& head);
[[nodiscard]] std::optional<HistoryHead> decode_history_head(std::string_view bytes);

void write(Writer& out, const PackOfHistory& pack);
[[nodiscard]] PackOfHistory read_pack_of_history(Reader& in);

[[nodiscard]] std::string encode_page(uint64_t key, const Rect& page, const HistoryPage& packs);
[[nodiscard]] std::optional<HistoryPage> decode_page(uint64_t key, const Rect& page,
                                                     std::string_view bytes);

// `blocks` are the records of BlockHistoryWriter, in the order of blocks_of(tile).
[[nodiscard]] std::string encode_tile(uint64_t key, const Rect& tile,
                                      std::span<const std::string> blocks);
[[nodiscard]] bool is_sound_tile(uint64_t key, const Rect& tile, std::string_view bytes);

// Requires: it is sound.
[[nodiscard]] std::string_view block_of_tile(std::string_view bytes, size_t block);

}  // namespace patchcensus
