#include "analyses/morphology/holes.h"

#include "analyses/morphology/bit_planes.h"
#include "metrics/measure.h"

namespace patchcensus::morphology {
namespace {

// By a hole's key, the cells of the cores inside it that share a face with it. Each is one row.
using InnerRims = std::map<Key, std::vector<Rect>>;

// A small core meets a hole on all sides, and is still listed once.
void append(const Rect& cells, std::vector<Rect>& rim) {
  if (rim.empty() || !rim.back().contains(cells)) rim.push_back(cells);
}

class Holes {
 public:
  Holes(const Runs& runs, std::span<const Key> keys, const Rect& tile, Cells& classes)
      : runs_(runs), keys_(keys), tile_(tile), classes_(classes) {}

  // Within holes, turns background into core opening and all edge into perforation. Returns the
  // holes that had any edge, since restore_edge may have to turn some of it back.
  std::vector<Key> fill() {
    std::vector<bool> has_edge(keys_.size());
    for (int64_t row = tile_.row; row < tile_.end_row(); ++row) {
      for (const Run& run : runs_.of_row(row)) {
        if (run.is_in_set || keys_[run.piece] == marked) continue;
        uint8_t edges = 0;
        for (uint8_t& cell : cells_of(run, row, tile_, classes_)) {
          edges |= cell == edge ? 1 : 0;
          cell = cell == edge ? perforation : cell == background ? core_opening : Class{cell};
        }
        if (edges != 0) has_edge[run.piece] = true;
      }
    }
    std::vector<Key> holes;
    for (size_t piece = 0; piece < keys_.size(); ++piece) {
      if (has_edge[piece]) holes.push_back(keys_[piece]);
    }
    std::ranges::sort(holes);
    return holes;
  }

  // The core around a hole begins in an earlier row than the hole, and a core inside it begins in
  // a later one. So where the two meet, their keys tell which encloses the other.
  [[nodiscard]] InnerRims inner_rims(const std::vector<Key>& holes, int64_t reach) const {
    InnerRims rims;
    for (int64_t row = tile_.row - reach; row < tile_.end_row() + reach; ++row) {
      const auto meet = [&](const Run& of_core, const Run& other, int64_t begin, int64_t end) {
        const Key hole = keys_[other.piece];
        if (hole != marked && hole < keys_[of_core.piece] &&
            std::ranges::binary_search(holes, hole)) {
          append({begin, row, end - begin, 1}, rims[hole]);
        }
      };
      const std::span<const Run> runs = runs_.of_row(row);
      std::array beside{runs_.of_row(row - 1).begin(), runs_.of_row(row + 1).begin()};
      for (size_t i = runs[0].is_in_set ? 0 : 1; i < runs.size(); i += 2) {
        const Run& run = runs[i];
        if (i > 0) meet(run, runs[i - 1], run.begin, run.begin + 1);
        if (i + 1 < runs.size()) meet(run, runs[i + 1], run.end - 1, run.end);
        for (auto& other : beside) {
          while (other->end <= run.begin) ++other;
          for (;; ++other) {
            meet(run, *other, std::max(run.begin, other->begin), std::min(run.end, other->end));
            if (other->end >= run.end) break;
          }
        }
      }
    }
    return rims;
  }

  // Turns the hole's perforation back into edge where these bits are set.
  void restore_edge(Key hole, const CellBits& near) {
    const Rect rect = intersect(near.rect, tile_);
    for (int64_t row = rect.row; !rect.empty() && row < rect.end_row(); ++row) {
      for (const Run& run : runs_.from(rect.col, row)) {
        if (run.begin >= rect.end_col()) break;
        if (keys_[run.piece] != hole) continue;
        int64_t col = std::max(run.begin, rect.col);
        for (uint8_t& cell : cells_of(run, row, rect, classes_)) {
          if (cell == perforation && is_set(near, col, row)) cell = edge;
          ++col;
        }
      }
    }
  }

 private:
  const Runs& runs_;
  std::span<const Key> keys_;
  Rect tile_;
  Cells& classes_;
};

}  // namespace

// The work for each hole grows with the edge width. But a hole that has an edge holds a whole disc
// of that radius around a cell of background, so with a wider edge fewer holes fit into a tile.
void classify_holes(const Runs& runs, std::span<const Key> keys, const MorphologyQuestion& asked,
                    const Rect& tile, Cells& classes) {
  Holes holes(runs, keys, tile, classes);
  for (const auto& [hole, rim] : holes.inner_rims(holes.fill(), asked.edge_width)) {
    Rect box = rim.front();
    for (const Rect& cells : rim) box = box_around(box, cells);
    CellBits bits = no_cells_of(grown(box, asked.edge_width));
    for (const Rect& cells : rim) {
      for (int64_t col = cells.col; col < cells.end_col(); ++col) set(bits, col, cells.row);
    }
    holes.restore_edge(hole, within_reach_of(bits, asked));
  }
}

}  // namespace patchcensus::morphology
