#include "measuring/tile_pieces.h"

#include <numeric>

#include "base/room.h"

namespace patchcensus {

void TilePieces::sort_runs(const Cells& cells, const Rect& tile, const Scan& scan,
                           const Frame& frame) {
  scan_ = &scan;
  tile_ = tile;
  facts_.clear();
  make_room(piece_of_label_, scan.labels);
  for (uint32_t label = 0; label < scan.labels; ++label) {
    const Code code = cells.palette[scan.sums[label].byte()];
    if (const uint32_t parent = scan.patches.parent(label); parent != label) {
      piece_of_label_[label] = piece_of_label_[parent];
    } else {
      piece_of_label_[label] = code == no_data ? no_patch : facts_.size();
      if (code != no_data) facts_.push_back({.code = code});
    }
  }

  // A counting sort. While it fills in the runs, starts_[piece + 1] is where the next one goes.
  starts_.assign(facts_.size() + 2, 0);
  for (uint32_t run = 0; run < scan.first_run[tile.rows]; ++run) {
    const uint32_t piece = piece_of_label_[scan.run_label[run]];
    if (piece != no_patch) ++starts_[piece + 2];
  }
  std::partial_sum(starts_.begin(), starts_.end(), starts_.begin());
  make_room(runs_, starts_.back());
  for_each_run([&](const CellRun& run, uint32_t piece) { runs_[starts_[piece + 1]++] = run; });

  thread_local std::vector<uint64_t> cell_sizes;  // For each row.
  cell_sizes.assign(tile.rows, 1);
  for (int64_t y = 0; frame.ground != nullptr && y < tile.rows; ++y) {
    cell_sizes[y] = frame.ground->area(tile.row + y);
  }
  for (size_t piece = 0; piece < facts_.size(); ++piece) {
    const auto runs = runs_of(piece);
    CellRun span = runs.front();
    uint64_t count = 0;
    uint64_t size = 0;
    for (const CellRun& run : runs) {
      span = {span.row, std::min(span.col, run.col), std::max(span.end_col, run.end_col)};
      count += run.length();
      size += run.length() * cell_sizes[run.row - tile.row];
    }
    facts_[piece] = {place_of(runs.front().col, span.row),
                     facts_[piece].code,
                     count,
                     size,
                     {span.col, span.row, span.length(), runs.back().row + 1 - span.row}};
  }
}

}  // namespace patchcensus
