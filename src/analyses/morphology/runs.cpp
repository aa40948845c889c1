#include "analyses/morphology/runs.h"

#include "analyses/morphology/bit_planes.h"

namespace patchcensus::morphology {

Key key_of_run(int64_t row, int64_t begin, int64_t end, const Frame& frame) {
  const Rect& bounds = frame.bounds;
  if (bounds.contains({begin, row, end - begin, 1})) return place_of(begin, row) + 1;
  if (!frame.wraps || row < bounds.row || row >= bounds.end_row()) return marked;
  const int64_t col = (begin % bounds.cols + bounds.cols) % bounds.cols;
  return place_of(col + end - begin > bounds.cols ? 0 : col, row) + 1;
}

void Runs::label(const CellBits& set, const Rect& rect, const Frame& frame,
                 std::optional<Connectivity> other_rule, std::vector<Key>& keys) {
  thread_local Cells mask;
  thread_local Scan scan;
  mask.reset(set.rect);
  mask.fill(set.rect, 0);
  add_where(set, 1, mask);
  scan_tile(mask, rect, frame.rule, scan);

  rect_ = rect;
  first_run_ = scan.first_run;
  runs_.resize(first_run_.back());
  for (int64_t y = 0; y < rect.rows; ++y) {
    bool is_in_set = *mask.at(rect.col, rect.row + y) != 0;
    for (uint32_t i = first_run_[y], end = first_run_[y + 1]; i < end; ++i) {
      runs_[i] = {rect.col + scan.run_col[i],
                  rect.col + (i + 1 < end ? scan.run_col[i + 1] : rect.cols), no_patch,
                  std::exchange(is_in_set, !is_in_set)};
    }
  }
  number_pieces(scan, /*of_set=*/true, frame, keys);
  if (!other_rule) return;
  scan_tile(mask, rect, *other_rule, scan);
  number_pieces(scan, /*of_set=*/false, frame, keys);
}

void Runs::number_pieces(const Scan& scan, bool of_set, const Frame& frame,
                         std::vector<Key>& keys) {
  std::vector<uint32_t> piece_of_label(scan.labels);
  for (uint32_t label = 0; label < scan.labels; ++label) {
    if (const uint32_t parent = scan.patches.parent(label); parent != label) {
      piece_of_label[label] = piece_of_label[parent];
    } else if ((scan.sums[label].byte() != 0) == of_set) {
      piece_of_label[label] = static_cast<uint32_t>(keys.size());
      keys.push_back(UINT64_MAX);
    }
  }
  for (int64_t y = 0; y < rect_.rows; ++y) {
    // Along a row, runs in the set alternate with runs outside it, so every second one is wanted.
    const uint32_t first = first_run_[y] + (runs_[first_run_[y]].is_in_set == of_set ? 0 : 1);
    for (uint32_t i = first; i < first_run_[y + 1]; i += 2) {
      Run& run = runs_[i];
      run.piece = piece_of_label[scan.run_label[i]];
      keys[run.piece] =
          std::min(keys[run.piece], key_of_run(rect_.row + y, run.begin, run.end, frame));
    }
  }
}

std::span<const Run> Runs::from(int64_t col, int64_t row) const {
  const std::span<const Run> runs = of_row(row);
  return {std::ranges::upper_bound(runs, col, {}, &Run::end), runs.end()};
}

std::vector<Span> Runs::along(const Line& line) const {
  std::vector<Span> spans;
  const auto add = [&](const Span& span) {
    if (span.piece == no_patch) return;
    if (!spans.empty() && spans.back().piece == span.piece && spans.back().end == span.begin) {
      spans.back().end = span.end;
    } else {
      spans.push_back(span);
    }
  };
  if (line.is_upright) {
    for (int64_t row = rect_.row; row < rect_.end_row(); ++row) {
      add({row, row + 1, from(line.at, row).front().piece});
    }
  } else {
    for (const Run& run : of_row(line.at)) add({run.begin, run.end, run.piece});
  }
  return spans;
}

}  // namespace patchcensus::morphology
