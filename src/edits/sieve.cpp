#include "edits/sieve.h"

#include <unordered_map>

#include "base/called_off.h"
#include "grid/free_byte.h"
#include "grid/paste.h"
#include "grid/seam_walk.h"
#include "label/regroup.h"
#include "label/runs.h"

namespace patchcensus {
namespace {

constexpr Shape tile_shape{1024, 1024};
constexpr Shape block_shape{256, 256};

// Only beside a pole can a small patch have so many cells.
constexpr size_t most_cells_followed = 40 * max_unit_cells;

// Follows patches from one rectangle into the cells around it.
class Follower {
 public:
  Follower(const CellSource& map, const Sieve& sieve, const PatchAt& patch_at, const Cells& own)
      : map_(map), info_(map.info()), sieve_(sieve), patch_at_(patch_at), own_(own) {}

  // What becomes of the patch that has this cell, and this code.
  Result<Code> fate_of(Place cell, Code code) {
    std::vector<size_t> met;
    TRY_ASSIGN(const auto end, end_of_chain({.first = cell, .code = code}, met));
    for (const size_t walk : met) walks_[walk].end = end;
    return end.value_or(code);
  }

 private:
  struct Walk {
    bool is_small = false;
    bool is_in_a_chain = false;
    std::optional<Code> end;           // Of that chain.
    Patch neighbour{.code = no_data};  // The largest.
  };

  // Goes from each small patch to its largest neighbour, up to the first that is large. Nothing if
  // there is none. Chains can cross the map, so one stops where it meets an earlier one, or itself.
  Result<std::optional<Code>> end_of_chain(Patch next, std::vector<size_t>& met) {
    while (true) {
      TRY_ASSIGN(const size_t walk, follow(next.first, next.code));
      if (!walks_[walk].is_small) return next.code;
      if (sieve_.fill) return sieve_.fill;
      if (std::exchange(walks_[walk].is_in_a_chain, true)) return walks_[walk].end;
      met.push_back(walk);
      next = walks_[walk].neighbour;
      if (!is_class(next.code)) return std::nullopt;
      if (!sieve_.is_small(next, info_.cell)) return next.code;
    }
  }

  // A walk that meets an earlier one is in a large patch, or that would not have stopped short.
  Result<size_t> follow(Place start, Code code) {
    if (walk_of(start) != 0) return walk_of(start);
    TRY(check_still_wanted());
    const uint32_t walk = walk_of(start) = static_cast<uint32_t>(walks_.size());
    walks_.emplace_back();
    Patch found{.code = code};
    std::vector<Place> cells{start};
    std::vector<Place> around;
    while (found.area_cells < cells.size()) {
      const Place cell = cells[found.area_cells++];
      if (info_.ground) found.ground_area += info_.ground->area(row_of(cell));
      if (!sieve_.is_small(found, info_.cell)) return walk;
      for (const Place next : neighbours_of(cell)) {
        TRY_ASSIGN(const Code other, code_at(col_of(next), row_of(next)));
        if (other != code) {
          if (!sieve_.fill && is_class(other)) around.push_back(next);
        } else if (uint32_t& its = walk_of(next); its == 0) {
          its = walk;
          cells.push_back(next);
        } else if (its != walk) {
          return walk;
        }
      }
      if (cells.size() > most_cells_followed) {
        return fail(
            Problem::bad_input,
            "Beside a pole, the minimum mapping unit has too many cells; give it in cells.");
      }
    }
    walks_[walk].is_small = true;
    for (Patch& largest = walks_[walk].neighbour; const Place cell : around) {
      TRY_ASSIGN(const Patch other, patch_at_(cell));
      if (std::pair(other.size(), largest.first) > std::pair(largest.size(), other.first))
        largest = other;
    }
    return walk;
  }

  // Zero for a cell that no walk has met.
  uint32_t& walk_of(Place cell) { return walk_of_[cell]; }

  // They last until the next call.
  const std::vector<Place>& neighbours_of(Place cell) {
    neighbours_.clear();
    for (const int64_t down : {-1, 0, 1}) {
      for (const int64_t across : {-1, 0, 1}) {
        const int64_t steps = std::abs(down) + std::abs(across);
        if (steps == 0 || (steps == 2 && sieve_.rule == Connectivity::four)) continue;
        Rect next{col_of(cell) + across, row_of(cell) + down, 1, 1};
        if (info_.wraps) next.col = (next.col + info_.shape.cols) % info_.shape.cols;
        if (info_.rect().contains(next)) neighbours_.push_back(place_of(next.col, next.row));
      }
    }
    return neighbours_;
  }

  Result<Code> code_at(int64_t col, int64_t row) {
    if (own_.rect().contains({col, row, 1, 1})) return own_.code_at(col, row);
    // A file in strips has to decode whole rows.
    const Shape chunk = map_.chunk_shape();
    const Rect rect = intersect(
        tile_at(col, row, chunk.rows < block_shape.rows ? chunk : block_shape), info_.rect());
    Cells& block = blocks_[place_of(rect.col, rect.row)];
    if (block.rect().empty()) {
      TRY(map_.read(rect, block));
      for (Code& code : block.palette) code = reclassed(sieve_.reclass, code);
    }
    return block.code_at(col, row);
  }

  const CellSource& map_;
  const MapInfo& info_;
  const Sieve& sieve_;
  const PatchAt& patch_at_;
  const Cells& own_;
  std::map<Place, Cells> blocks_;
  std::vector<Walk> walks_ = std::vector<Walk>(1);
  std::unordered_map<Place, uint32_t> walk_of_;
  std::vector<Place> neighbours_;
};

// Tells `touch` of the pieces of each two runs that are neighbours.
void for_neighbouring_runs(const Labeler& labeler, const Rect& tile, Connectivity rule,
                           const auto& touch) {
  Rim above;
  Rim own;
  for_each_run(labeler, tile, [&](const RowSpan& run, uint32_t piece) {
    if (!own.empty()) touch(own.back().patch, piece);
    own.push_back({static_cast<uint32_t>(run.end_col - run.col), piece});
    if (run.end_col < tile.end_col()) return;
    if (!above.empty()) {
      walk_seam(
          above, own, [&](uint32_t a, uint32_t b, uint32_t /*faces*/) { touch(a, b); },
          [&](uint32_t a, uint32_t b, uint32_t next_a, uint32_t next_b) {
            if (rule != Connectivity::eight) return;
            touch(a, next_b);
            touch(next_a, b);
          });
    }
    std::swap(above, own);
    own.clear();
  });
}

// A tile's pieces, and what is known of each.
struct Sifted {
  Summary pieces;
  std::vector<uint8_t> is_small;
  std::vector<uint8_t> is_on_rim;
  std::vector<std::optional<Code>> fates;
};

// Finds the fates that need no small patch on the tile's rim, which are nearly all.
Result<> fill_from_neighbours(const Labeler& labeler, const Sieve& sieve, const CellSize& cell,
                              const PatchAt& patch_at, Sifted& tile) {
  const std::vector<Patch>& pieces = tile.pieces.open;
  std::vector<std::pair<Uint128, Place>> ranks(pieces.size());  // Of their whole patches.
  std::vector<uint8_t> is_large(pieces.size());
  std::vector<uint8_t> needs_one(pieces.size());
  for (size_t i = 0; i < pieces.size(); ++i) {
    TRY_ASSIGN(const Patch whole, tile.is_on_rim[i] != 0 ? patch_at(pieces[i].first) : pieces[i]);
    if (is_class(whole.code)) ranks[i] = {whole.size(), ~whole.first};
    needs_one[i] = tile.is_small[i] != 0 && tile.is_on_rim[i] == 0;
    is_large[i] = needs_one[i] == 0 && !sieve.is_small(whole, cell);
  }
  std::vector<uint32_t> largest(pieces.size(), no_patch);
  const auto offer = [&](uint32_t to, uint32_t piece) {
    if (needs_one[to] == 0 || ranks[piece].first == 0) return;
    if (largest[to] == no_patch || ranks[piece] > ranks[largest[to]]) largest[to] = piece;
  };
  for_neighbouring_runs(labeler, tile.pieces.rect, sieve.rule, [&](uint32_t a, uint32_t b) {
    if (a == b || a == no_patch || b == no_patch) return;
    offer(a, b);
    offer(b, a);
  });
  // Every second patch on the way is larger than the last, until two choose each other.
  // A chain stops where it meets an earlier one, as those of equal patches cross the whole tile.
  std::vector<std::optional<uint32_t>> ends(pieces.size());  // With no_patch, the pieces stay.
  std::vector<uint32_t> chain;
  for (uint32_t start = 0; start < pieces.size(); ++start) {
    uint32_t end = start;
    for (chain.clear(); end != no_patch && needs_one[end] != 0;) {
      chain.push_back(end);
      const uint32_t next = largest[end];
      end = ends[end].value_or(next == no_patch || largest[next] == end ? no_patch : next);
    }
    for (const uint32_t piece : chain) {
      ends[piece] = end;
      if (end == no_patch || is_large[end] != 0)
        tile.fates[piece] = pieces[end == no_patch ? piece : end].code;
    }
  }
  return {};
}

class SievedSource final : public CellSource {
 public:
  SievedSource(std::shared_ptr<const CellSource> map, Sieve sieve, WithPatches patches)
      : map_(std::move(map)), sieve_(std::move(sieve)), with_patches_(std::move(patches)) {}

  [[nodiscard]] const MapInfo& info() const override { return map_->info(); }
  [[nodiscard]] Shape chunk_shape() const override { return map_->chunk_shape(); }
  [[nodiscard]] const PackedMap* imported() const override { return map_->imported(); }

  [[nodiscard]] std::optional<Code> uniform_code(const Rect& rect) const override {
    const auto stored = map_->uniform_code(rect);
    if (!stored) return stored;
    Patch least{.area_cells = rect.cell_count(), .code = reclassed(sieve_.reclass, *stored)};
    if (const auto& ground = info().ground) {
      least.ground_area = Uint128{least.area_cells} *
                          std::min(ground->area(rect.row), ground->area(rect.end_row() - 1));
    }
    return sieve_.is_small(least, info().cell) ? std::nullopt : std::optional(least.code);
  }

  [[nodiscard]] Result<> read(const Rect& rect, Cells& own) const override {
    TRY(map_->read(rect, own));
    regroup(own, sieve_.reclass);
    std::map<Code, std::vector<RowSpan>> changes;
    if (sieve_.unit_ha == 0 && sieve_.unit_cells == 0) return {};
    const auto find_changes = [&](const PatchAt& patch_at) -> Result<> {
      Follower follower(*map_, sieve_, patch_at, own);
      for (const Rect& tile : tiles_of(rect, tile_shape))
        TRY(sift(own, tile, follower, patch_at, changes));
      return {};
    };
    TRY(sieve_.fill ? find_changes(nullptr) : with_patches_(find_changes));
    for (const auto& [code, runs] : changes) {
      TRY_ASSIGN(const uint8_t byte, claim_byte(code, own, {}));
      for (const auto& [row, col, end_col] : runs) own.fill({col, row, end_col - col, 1}, byte);
    }
    return {};
  }

 private:
  Result<> sift(const Cells& own, const Rect& tile, Follower& follower, const PatchAt& patch_at,
                std::map<Code, std::vector<RowSpan>>& changes) const {
    TRY(check_still_wanted());
    thread_local Labeler labeler;
    Findings unused;
    Sifted sifted{
        labeler.find_patches(own, tile, {info().rect(), sieve_.rule, info().ground.get()}, unused)};
    const Summary& pieces = sifted.pieces;
    std::vector<uint8_t>& is_small = sifted.is_small;
    for (const Patch& piece : pieces.open) is_small.push_back(sieve_.is_small(piece, info().cell));
    std::vector<std::pair<RowSpan, uint32_t>> runs;
    for_each_run(labeler, tile, [&](const RowSpan& run, uint32_t piece) {
      if (piece != no_patch && is_small[piece] != 0) runs.emplace_back(run, piece);
    });
    std::vector<std::optional<Code>>& fates = sifted.fates;
    fates.assign(pieces.open.size(), sieve_.fill);
    sifted.is_on_rim.resize(pieces.open.size());
    for (const Rim& rim : pieces.rims) {
      for (const RimRun& run : rim) {
        if (run.patch == no_patch) continue;
        fates[run.patch].reset();
        sifted.is_on_rim[run.patch] = 1;
      }
    }
    if (!sieve_.fill) TRY(fill_from_neighbours(labeler, sieve_, info().cell, patch_at, sifted));
    for (const auto& [run, piece] : runs) {
      if (!fates[piece]) {
        TRY_ASSIGN(fates[piece],
                   follower.fate_of(pieces.open[piece].first, pieces.open[piece].code));
      }
      changes[fates[piece].value()].push_back(run);
    }
    return {};
  }

  std::shared_ptr<const CellSource> map_;
  Sieve sieve_;
  WithPatches with_patches_;
};

}  // namespace

std::shared_ptr<const CellSource> sieved(std::shared_ptr<const CellSource> map, Sieve sieve,
                                         WithPatches patches) {
  return std::make_shared<SievedSource>(std::move(map), std::move(sieve), std::move(patches));
}

}  // namespace patchcensus
