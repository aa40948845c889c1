// The patches of each window, without labelling each window.
//
//          pivot
//     [ . . . | ]                Squares side by side all hold one column, the pivot. One wing
//     grows
//       [ . . | . ]              west from it and another east, and a window is the join of the two
//         [ . | . . ]            at the moments when they reach its sides. So a window costs about
//           [ | . . . ]          three columns' runs, and not all of its own.
//
// This is the queue made of two stacks, by which any associative sum slides. Circles share no whole
// columns, and a median is no sum. Each of their windows has a pivot of its own.
#include "analyses/focal/wing.h"
#include "analyses/moving_window.h"
#include "grid/disjoint_sets.h"

namespace patchcensus {
namespace {

class WindowPatches {
 public:
  WindowPatches(const Inputs& inputs, const FocalQuestion& asked, const UprightRuns& runs)
      : asked_(asked),
        runs_(runs),
        landscape_({}, inputs.job.size_metrics(inputs.map->info()), inputs.job.metric_options),
        counter_(*asked.metric, landscape_.size_metrics),
        wing_(runs, inputs.job.connectivity, counter_) {
    if (asked.code) landscape_.classes.resize(1);
  }

  // For the windows whose middles lie in this row of the map.
  void start_row(int64_t row) {
    if (!columns_.empty() && asked_.on_ground.ground == nullptr) return;
    const std::vector<int64_t> halves = asked_.half_widths(row);
    half_ = std::ranges::max(halves);
    columns_.assign(half_ + 1, {INT32_MAX, 0});
    for (int32_t y = 0; y < std::ssize(halves); ++y) {
      for (int64_t x = 0; x <= halves[y]; ++x)
        columns_[x] = {std::min(columns_[x].first, y), y + 1};
    }
  }

  // Of the windows that share a pivot. The first has this corner, and the others follow it.
  void set_values(int64_t left, int64_t top, std::span<float> values) {
    const auto left_of = [&](size_t i) { return left + static_cast<int64_t>(i) * asked_.stride; };
    const auto has_value = [&](size_t i) {
      return runs_.at(left_of(i) + asked_.reach, top + asked_.reach)->rank != no_rank;
    };
    while (!values.empty() && !has_value(values.size() - 1))
      values = values.first(values.size() - 1);
    if (values.empty()) return;
    const int64_t middle = left + asked_.reach;
    const int64_t pivot = middle + half_;
    const auto y = static_cast<int32_t>(top);
    const auto grow = [&](int64_t col) {
      const auto [first, end] = columns_[std::abs(std::min(col, pivot) - middle)];
      wing_.grow(col, y + first, y + end);
    };
    const auto start = [&](bool owns_pivot) {
      wing_.start(pivot, y + columns_.back().first, y + columns_.back().second, owns_pivot);
    };
    counter_.listed.clear();
    western_.resize(std::max(western_.size(), values.size()));
    start(/*owns_pivot=*/true);
    int64_t col = pivot;
    for (size_t i = values.size(); i-- > 0;) {
      while (col > left_of(i) + asked_.reach - half_) grow(--col);
      if (has_value(i)) wing_.summarize(western_[i]);
    }
    start(/*owns_pivot=*/false);
    col = pivot;
    for (size_t i = 0; i < values.size(); ++i) {
      while (col < left_of(i) + asked_.reach + half_) grow(++col);
      if (!has_value(i)) continue;
      wing_.summarize(eastern_);
      values[i] = value_of(western_[i], eastern_);
    }
  }

 private:
  PatchSums patches_of(WingSummary& west, const WingSummary& east) {
    const auto count = static_cast<uint32_t>(west.pivot.size());
    sets_.reset(count);
    for (uint32_t run = 0; run < count; ++run) sets_.parents()[run] = west.pivot[run].first;
    for (uint32_t run = 0; run < count; ++run) {
      if (east.pivot[run].first != run) sets_.unite(run, east.pivot[run].first);
    }
    PatchSums sums = west.others;
    sums += east.others;
    for (uint32_t run = count; run-- > 0;) {
      WindowPiece& patch = west.pivot[run].patch;
      patch += east.pivot[run].patch;
      if (sets_.parent(run) == run) {
        counter_.count(patch, sums);
      } else {
        west.pivot[sets_.parent(run)].patch += patch;
      }
    }
    return sums;
  }

  // It uses up `west`.
  float value_of(WingSummary& west, const WingSummary& east) {
    const PatchSums sums = patches_of(west, east);
    Subject& subject = asked_.code ? landscape_.classes.front() : landscape_.whole;
    sums.put_into(subject.totals);
    subject.code = sums.patches > 0 ? asked_.code : std::nullopt;
    std::swap(subject.patch_values, counter_.listed);
    landscape_.whole.totals.cells = west.land.cells + east.land.cells;
    landscape_.whole.totals.spreads[area].sum = west.land.size + east.land.size;
    return asked_.value_in(landscape_);
  }

  const FocalQuestion& asked_;
  const UprightRuns& runs_;
  int64_t half_ = 0;  // How many columns the window reaches from its middle.
  std::vector<std::pair<int32_t, int32_t>> columns_;  // Their first and end rows, from there on.
  Landscape landscape_;  // Of classes, it has only the one that is asked for.
  PatchCounter counter_;
  Wing wing_;
  std::vector<WingSummary> western_;
  WingSummary eastern_;
  DisjointSets sets_;
};

}  // namespace

Result<FocalValues> slide_patches(const Inputs& inputs, const FocalQuestion& asked,
                                  const Rect& rect, Cells near, const TileProgress& progress) {
  if (asked.code) {
    replace_bytes(near, [&](Code code) -> Rank {
      if (code == no_data) return no_rank;
      return code == asked.code ? 0 : 1;
    });
  } else {
    TRY(turn_into_ranks(near));
  }
  const UprightRuns runs(near, inputs.map->info(), asked.code ? 1 : no_rank);
  WindowPatches patches(inputs, asked, runs);
  const Shape windows = asked.windows_in(rect);
  const int64_t abreast = asked.shares_patches() ? divide_up(asked.side(), asked.stride) : 1;
  FocalValues values(windows.cols * windows.rows, undefined);
  constexpr int64_t cols_between_reports = 256;
  int64_t unreported = 0;
  for (int64_t y = 0; y < windows.rows; ++y) {
    patches.start_row(rect.row + y * asked.stride);
    for (int64_t x = 0; x < windows.cols; x += abreast) {
      const int64_t count = std::min(abreast, windows.cols - x);
      patches.set_values(x * asked.stride, y * asked.stride,
                         std::span(values).subspan(y * windows.cols + x, count));
      unreported += count;
      if (unreported * asked.stride >= cols_between_reports) {
        TRY(progress(std::exchange(unreported, 0)));
      }
    }
  }
  TRY(progress(unreported));
  return values;
}

}  // namespace patchcensus
