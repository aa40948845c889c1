#include "analyses/morphology/tile.h"

#include "analyses/morphology/bit_planes.h"
#include "analyses/morphology/holes.h"

namespace patchcensus::morphology {

KeyedPieces Tile::label(const Cells& cells, const Rect& rect) {
  rect_ = rect;
  find_cores(cells);
  const Rect with_band = grown(rect, overlap_.band);
  const Frame& frame = overlap_.frame;
  KeyedPieces pieces{.rect = rect};
  core_runs_.label(cores_, with_band, frame, opposite_of(frame.rule), pieces.keys);
  const size_t first_patch = pieces.keys.size();
  forest_runs_.label(forest_, with_band, frame, std::nullopt, pieces.keys);

  // One cell of each core marks the patch that it lies in.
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
  const Rect near = in_whole_words(grown(rect_, overlap_.frame.margin()));
  const Rect known = intersect(near, cells.rect());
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
  // All forest has the class margin so far. Adding the differences between the classes' values
  // turns it into edge near a core, and then into core within one.
  add_where(near, edge - margin, classes_);
  add_where(cores_, core - edge, classes_);
  classify_holes(core_runs_, keys, asked_, rect_, classes_);

  // A core or an islet is counted by the run that holds its first cell.
  const auto count_in = [&](const Runs& runs, int64_t row) {
    return std::ranges::count_if(runs.of_row(row), [&](const Run& run) {
      if (!run.is_in_set || keys[run.piece] == marked) return false;
      const Place first = keys[run.piece] - 1;
      return row_of(first) == row && col_of(first) >= std::max(run.begin, rect_.col) &&
             col_of(first) < std::min(run.end, rect_.end_col());
    });
  };
  for (int64_t row = rect_.row; row < rect_.end_row(); ++row) {
    for (const Run& run : forest_runs_.of_row(row)) {
      if (!run.is_in_set || keys[run.piece] == marked) continue;
      std::ranges::fill(cells_of(run, row, rect_, classes_), islet);
    }
    sums.cores += count_in(core_runs_, row);
    sums.islets += count_in(forest_runs_, row);
  }
}

}  // namespace patchcensus::morphology
