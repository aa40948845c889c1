#include "analyses/whole/patch_finder.h"

#include "base/called_off.h"
#include "base/shortcuts.h"
#include "label/regroup.h"
#include "merge/hand_down.h"

namespace patchcensus {
namespace {

constexpr uint64_t most_held_bytes = 32 << 20;
constexpr size_t most_remembered_pieces = 1 << 19;
constexpr size_t most_pieces_of_a_short_search = 4;

Place key_of(int64_t col, int64_t row) {
  return place_of(col / tree_tile_shape.cols, row / tree_tile_shape.rows);
}

// The cell so far along that side, and so many cells out from it.
Rect cell_by(Side side, const Rect& rect, int64_t along, int64_t out) {
  if (is_upright(side)) {
    return {side == west ? rect.col - out : rect.end_col() - 1 + out, rect.row + along, 1, 1};
  }
  return {rect.col + along, side == north ? rect.row - out : rect.end_row() - 1 + out, 1, 1};
}

}  // namespace

struct PatchFinder::Search {
  Patch patch;            // The sum of the pieces so far,
  bool is_known = false;  // unless one of them has told the whole patch.
  std::vector<std::pair<Tile*, uint32_t>> pieces;
  std::multimap<int64_t, std::pair<size_t, Side>> uncrossed;  // By their distance from the rim.
};

uint32_t PatchFinder::Tile::piece_at(int64_t col, int64_t row) const {
  const uint32_t* const runs = &first_run[row - pieces.rect.row];
  const uint16_t* const cols = run_col.data();
  return run_piece[std::upper_bound(cols + runs[0], cols + runs[1], col - pieces.rect.col) - cols -
                   1];
}

Result<PatchFinder::Tile*> PatchFinder::tile_with(int64_t col, int64_t row) {
  const auto has_it = [&](const Tile& tile) { return tile.pieces.rect.contains({col, row, 1, 1}); };
  if (last_ != nullptr && has_it(*last_)) return last_;
  for (auto [known, end] = tiles_.equal_range(key_of(col, row)); known != end; ++known) {
    if (has_it(known->second)) return last_ = &known->second;
  }
  show_life();
  TRY(check_still_wanted());
  TRY_ASSIGN(const PatchTree::Pack pack, tree_.pack_at(col, row));
  const Rect& outer = pack.summary->rect;
  const Rect rect = intersect(tile_at(col, row, tree_tile_shape), outer);
  TRY(tree_.source().read(rect, cells_));
  regroup(cells_, tree_.inputs().job.reclass);
  Findings unused;
  Tile tile{labeler_.find_patches(cells_, rect, frame_, unused)};
  const Scan& scan = labeler_.scan();
  const uint32_t runs = scan.first_run[rect.rows];
  tile.first_run.assign(scan.first_run.begin(), scan.first_run.begin() + rect.rows + 1);
  tile.run_col.assign(scan.run_col.begin(), scan.run_col.begin() + runs);
  tile.run_piece.resize(runs);
  for (uint32_t run = 0; run < runs; ++run) tile.run_piece[run] = labeler_.patch_of_run(run);

  tile.states.assign(tile.pieces.open.size(), State::whole);
  for (const Rim& rim : tile.pieces.rims) {
    for (const RimRun& run : rim) {
      if (run.patch != no_patch) tile.states[run.patch] = State::piece;
    }
  }
  for (const Side side : all_sides) {
    if (outer.contains(cell_by(side, rect, 0, 1))) continue;
    for (int64_t along = 0; const RimRun& run : pack.summary->rims[side]) {
      const Rect first = cell_by(side, outer, along, 0);
      along += run.length_cells;
      const Rect own = intersect(rect, box_around(first, cell_by(side, outer, along - 1, 0)));
      if (own.empty() || run.patch == no_patch) continue;
      const uint32_t piece = tile.piece_at(own.col, own.row);
      if (piece == no_patch) return patches_changed(rect);
      tile.pieces.open[piece] = pack.wholes[run.patch];
      tile.states[piece] = State::whole;
    }
  }
  held_bytes_ +=
      sizeof(Patch) * tile.pieces.open.capacity() + sizeof(uint64_t) * (runs + rect.rows);
  return last_ = &tiles_.emplace(key_of(col, row), std::move(tile))->second;
}

void PatchFinder::add_piece(Tile& tile, uint32_t piece, Search& search) const {
  const Patch& more = tile.pieces.open[piece];
  if (tile.states[piece] == State::followed) return;
  const auto earlier = found_for_piece_.find(more.first);
  if (tile.states[piece] == State::whole || earlier != found_for_piece_.end()) {
    search.patch = tile.states[piece] == State::whole ? more : found_[earlier->second];
    search.is_known = true;
    return;
  }
  tile.states[piece] = State::followed;
  patchcensus::add_piece(more, search.patch);
  for (const Side side : all_sides) {
    if (std::ranges::count(tile.pieces.rims[side], piece, &RimRun::patch) == 0) continue;
    const Rect next = cell_by(side, tile.pieces.rect, 0, 1);
    if (!frame_.bounds.contains(next)) continue;
    const auto to_line = [](int64_t at) {
      return std::min(at % pack_side, pack_side - at % pack_side);
    };
    const Rect beyond = tile_at(next.col, next.row, tree_tile_shape);
    const int64_t distance =
        std::min(to_line(beyond.col + beyond.cols / 2), to_line(beyond.row + beyond.rows / 2));
    search.uncrossed.emplace(tiles_.contains(key_of(next.col, next.row)) ? 0 : distance,
                             std::pair(search.pieces.size(), side));
  }
  search.pieces.emplace_back(&tile, piece);
}

// Takes the faces that this piece has against others of its patch off the sum. Those do the same.
Result<> PatchFinder::cross(const Tile& tile, uint32_t piece, Side side, Search& search) {
  const int64_t corner = frame_.rule == Connectivity::eight ? 1 : 0;
  for (int64_t end = 0; const RimRun& run : tile.pieces.rims[side]) {
    const int64_t begin = std::exchange(end, end + run.length_cells);
    if (run.patch != piece) continue;
    for (int64_t along = begin - corner; along < end + corner; ++along) {
      const Rect cell = cell_by(side, tile.pieces.rect, along, 1);
      if (!frame_.bounds.contains(cell)) continue;
      TRY_ASSIGN(Tile* const next, tile_with(cell.col, cell.row));
      const uint32_t other = next->piece_at(cell.col, cell.row);
      if (other == no_patch || next->pieces.open[other].code != search.patch.code) continue;
      add_piece(*next, other, search);
      if (search.is_known) return {};
      if (along < begin || along >= end) continue;
      search.patch.perimeter_faces -= 1;
      search.patch.upright_faces -= is_upright(side) ? 1 : 0;
      search.patch.ground_length -=
          frame_.length(cell.row + (side == north ? 1 : 0), 1, is_upright(side));
    }
  }
  return {};
}

void PatchFinder::remember(const Search& search) {
  if (found_for_piece_.size() > most_remembered_pieces) {
    found_for_piece_.clear();
    found_.clear();
  }
  for (const auto& [tile, piece] : search.pieces)
    found_for_piece_[tile->pieces.open[piece].first] = static_cast<uint32_t>(found_.size());
  found_.push_back(search.patch);
}

Result<Patch> PatchFinder::patch_at(int64_t col, int64_t row) {
  if (held_bytes_ > most_held_bytes) {
    note_taken(Shortcut::dropped_tiles_of_finder);
    tiles_.clear();
    last_ = nullptr;
    held_bytes_ = 0;
  }
  TRY_ASSIGN(Tile* const start, tile_with(col, row));
  const uint32_t first = start->piece_at(col, row);
  if (first == no_patch) return Patch{.code = no_data};
  if (start->states[first] == State::whole) return start->pieces.open[first];

  Search search{{.first = UINT64_MAX, .code = start->pieces.open[first].code}};
  add_piece(*start, first, search);
  while (!search.is_known && !search.uncrossed.empty()) {
    const auto [number, side] = search.uncrossed.extract(search.uncrossed.begin()).mapped();
    const auto [tile, piece] = search.pieces[number];
    if (const Result<> crossed = cross(*tile, piece, side, search); !crossed) {
      held_bytes_ = UINT64_MAX;  // So that no piece stays half followed.
      return fail(crossed.error());
    }
  }
  if (search.pieces.size() > most_pieces_of_a_short_search) remember(search);
  for (const auto& [tile, piece] : search.pieces) {
    tile->pieces.open[piece] = search.patch;
    tile->states[piece] = State::whole;
  }
  return search.patch;
}

}  // namespace patchcensus
