#include "analyses/morphology/tile.h"

#include "analyses/morphology/bit_planes.h"

namespace patchcensus::morphology {

Pieces Tile::label(const Cells& cells, const Rect& rect) {
  rect_ = rect;
  find_cores(cells);
  const Rect with_band = grown(rect, overlap_.band);
  const Frame& frame = overlap_.frame;
  Pieces pieces{.rect = rect};
  core_runs_.label(cores_, with_band, frame, opposite_of(frame.rule), pieces.keys);
  const size_t first_patch = pieces.keys.size();
  forest_runs_.label(forest_, with_band, frame, std::nullopt, pieces.keys);

  std::vector<bool> is_seen(first_patch);
  for (int64_t row = with_band.row; row < with_band.end_row(); ++row) {
    const std::span<const Run> runs = core_runs_.of_row(row);
    for (size_t i = runs[0].is_in_set ? 0 : 1; i < runs.size(); i += 2) {
      if (is_seen[runs[i].piece]) continue;
      is_seen[runs[i].piece] = true;
      pieces.keys[forest_runs_.from(runs[i].begin, row).front().piece] = marked;
    }
  }
  for (const Line& line : overlap_.lines_of(rect)) {
    pieces.lines[line] = (line.layer == patches ? forest_runs_ : core_runs_).along(line);
  }
  return pieces;
}

// Cells beyond the landscape are missing, so they neither wear away a core nor belong to one.
void Tile::find_cores(const Cells& cells) {
  Rect near = grown(rect_, overlap_.frame.margin());
  const Rect known = intersect(near, cells.rect());
  near.cols = divide_up(near.cols, 64) * 64;
  classes_.reset(near);
  classes_.fill(near, missing);
  std::array<uint8_t, 256> table{};
  std::ranges::copy(cells.palette, table.begin());
  for (int64_t row = known.row; row < known.end_row(); ++row) {
    std::ranges::transform(std::span(cells.at(known.col, row), known.cols),
                           classes_.at(known.col, row), [&](uint8_t byte) { return table[byte]; });
  }
  forest_ = bits_where(classes_, margin);
  cores_ = within_reach_of(bits_where(classes_, background), asked_);
  std::ranges::transform(forest_.words, cores_.words, cores_.words.begin(),
                         [](uint64_t forest, uint64_t worn) { return forest & ~worn; });
}

void Tile::classify(std::span<const Key> keys, Sums& sums) {
  CellBits near = within_reach_of(cores_, asked_);
  std::ranges::transform(forest_.words, near.words, near.words.begin(), std::bit_and());
  add_where(near, edge - margin, classes_);
  add_where(cores_, core - edge, classes_);
  paint_holes_and_islets(keys);
  paint_edges_in_holes(keys);

  // A core or an islet is counted by the run that holds its first cell.
  const auto count_in = [&](const Runs& runs, int64_t row) {
    return std::ranges::count_if(runs.of_row(row), [&](const Run& run) {
      const Place first = run.is_in_set ? keys[run.piece] - 1 : UINT64_MAX;
      return row_of(first) == row && col_of(first) >= std::max(run.begin, rect_.col) &&
             col_of(first) < std::min(run.end, rect_.end_col());
    });
  };
  for (int64_t row = rect_.row; row < rect_.end_row(); ++row) {
    sums.cores += count_in(core_runs_, row);
    sums.islets += count_in(forest_runs_, row);
  }
}

// Within the tile alone.
void Tile::replace(int64_t row, int64_t begin, int64_t end, const auto& new_class) {
  begin = std::max(begin, rect_.col);
  end = std::min(end, rect_.end_col());
  if (begin >= end) return;
  for (uint8_t& cell : std::span(classes_.at(begin, row), end - begin)) cell = new_class(cell);
}

void Tile::paint_holes_and_islets(std::span<const Key> keys) {
  for (int64_t row = rect_.row; row < rect_.end_row(); ++row) {
    for (const Run& run : core_runs_.of_row(row)) {
      if (run.is_in_set || keys[run.piece] == marked) continue;
      replace(row, run.begin, run.end, [](uint8_t cell) -> uint8_t {
        return cell == edge ? perforation : cell == background ? core_opening : Class{cell};
      });
    }
    for (const Run& run : forest_runs_.of_row(row)) {
      if (!run.is_in_set || keys[run.piece] == marked) continue;
      replace(row, run.begin, run.end, [](uint8_t /*cell*/) { return islet; });
    }
  }
}

// The core around a hole begins in an earlier row than the hole, and a core inside it begins in a
// later one. So where the two meet, their keys tell which encloses the other.
void Tile::paint_edges_in_holes(std::span<const Key> keys) {
  const Rect with_band = grown(rect_, overlap_.band);
  for (int64_t row = with_band.row + 1; row < with_band.end_row() - 1; ++row) {
    const auto meet = [&](const Run& of_core, const Run& other, int64_t begin, int64_t end) {
      const Key hole = keys[other.piece];
      if (hole != marked && hole < keys[of_core.piece]) paint_edge(row, begin, end, hole, keys);
    };
    const std::span<const Run> runs = core_runs_.of_row(row);
    std::array beside{core_runs_.of_row(row - 1).begin(), core_runs_.of_row(row + 1).begin()};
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
}

// Turns the hole's perforation into edge, within reach of these cells of a core.
void Tile::paint_edge(int64_t row, int64_t begin, int64_t end, Key hole,
                      std::span<const Key> keys) {
  int64_t half_width = 0;
  for (int64_t rows = asked_.edge_width; rows >= 0; --rows) {
    while (asked_.reaches(half_width + 1, rows)) ++half_width;
    for (const int64_t other_row : {row - rows, row + rows}) {
      if (other_row < rect_.row || other_row >= rect_.end_row()) continue;
      for (const Run& run : core_runs_.from(begin - half_width, other_row)) {
        if (run.begin >= end + half_width) break;
        if (keys[run.piece] != hole) continue;
        replace(other_row, std::max(run.begin, begin - half_width),
                std::min(run.end, end + half_width),
                [](uint8_t cell) -> uint8_t { return cell == perforation ? edge : Class{cell}; });
      }
    }
  }
}

}  // namespace patchcensus::morphology
