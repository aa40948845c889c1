#include "measuring/hidden_runs.h"

#include "measuring/short_gaps.h"
#include "measuring/tile_pieces.h"

// Highway compiles this file once for each instruction set, and picks one at run time.
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "measuring/hidden_runs.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace patchcensus::HWY_NAMESPACE {

// Gives `gaps` an item for each run that holds data, in row-major order.
HWY_FLATTEN void find_long_gaps(const TilePieces& pieces, const ShortGaps& short_gaps, std::vector<Gaps>& gaps) {
  namespace hn = hwy::HWY_NAMESPACE;
  constexpr size_t most_lanes = 16;
  const hn::CappedTag<int32_t, most_lanes> d;
  const Rect tile = pieces.tile();
  gaps.assign(pieces.runs_of({.end = static_cast<uint32_t>(pieces.size())}).size(), {});

  // For each class, its last run, and the number of its last run in each column.
  std::vector<std::pair<CellRun, int32_t>> last(pieces.classes().size(), {{.row = -1}, 0});
  const size_t stride = tile.cols + most_lanes;
  std::vector<int32_t> above(last.size() * stride, INT32_MAX);
  std::vector<int32_t> first_of_row;
  int32_t number = 0;
  pieces.for_each_run([&](const CellRun& run, uint32_t piece) HWY_ATTR {
    const int64_t x = run.col - tile.col;
    const int64_t y = run.row - tile.row;
    while (std::ssize(first_of_row) <= y) first_of_row.push_back(number);
    const int64_t longest = short_gaps.longest_at(x, x + run.length() - 1, y);
    gaps[number] = {.row = static_cast<uint16_t>(y), .cols = static_cast<uint16_t>(longest == 0)};
    const auto [before, its_number] = std::exchange(last[pieces.class_of(piece)], {run, number});
    const int64_t cols = int64_t{before.row == run.row} * (run.col - before.end_col + 1);
    if (cols > longest) {
      for (const int32_t end : {its_number, number}) gaps[end].add(cols, 0);
    }
    int32_t* column = &above[pieces.class_of(piece) * stride + x];
    const int32_t first_near = first_of_row[y - longest];
    for (size_t left = run.length(), count = 0; left > 0; left -= count, column += count) {
      count = std::min(left, hn::Lanes(d));
      const auto in_run = hn::FirstN(d, count);
      const auto numbers = hn::LoadU(d, column);
      uint64_t far = 0;
      hn::StoreMaskBits(d, hn::And(in_run, hn::Lt(numbers, hn::Set(d, first_near))),
                        reinterpret_cast<uint8_t*>(&far));
      for (; far != 0; far &= far - 1) {
        const int32_t upper = column[std::countr_zero(far)];
        for (const int32_t end : {upper, number}) gaps[end].add(1, y - gaps[upper].row);
      }
      hn::StoreU(hn::IfThenElse(in_run, hn::Set(d, number), numbers), d, column);
    }
    ++number;
  });
}

}  // namespace patchcensus::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace patchcensus {
namespace {

HWY_EXPORT(find_long_gaps);  // NOLINT(readability-identifier-naming)

HiddenRun with_sight(const LabelledRun& run, Shape gaps, const Ruler& ruler) {
  const Shape sight = ruler.sight(run.row, gaps);
  return {run, static_cast<int32_t>(sight.cols), static_cast<int32_t>(sight.rows)};
}

}  // namespace

std::map<Code, HiddenRuns> hidden_in_tile(const TilePieces& pieces, const MeasureContext& job) {
  const Rect& tile = pieces.tile();
  thread_local std::vector<Gaps> gaps;
  HWY_DYNAMIC_DISPATCH(find_long_gaps)(pieces, ShortGaps(tile, job.ruler), gaps);
  std::map<Code, HiddenRuns> hidden;
  std::vector<HiddenRuns*> of_class;
  for (const auto& each : pieces.classes()) of_class.push_back(&hidden[each.code]);
  const Gaps* next = gaps.data();
  pieces.for_each_run([&](const CellRun& cells, uint32_t piece) {
    const Gaps own = *next++;
    if (own.cols == 0) return;
    const HiddenRun run =
        with_sight({cells, piece, pieces.patch_of(piece)}, {own.cols, own.rows}, job.ruler);
    if (!job.holds_all_of(tile, run.in_sight())) of_class[pieces.class_of(piece)]->push_back(run);
  });
  return hidden;
}

void add_hidden_at_seam(const LabelledRuns& first, const LabelledRuns& second, Side side,
                        const Ruler& ruler, HiddenRuns& hidden) {
  const bool upright = is_upright(side);
  const auto start = [&](const CellRun& run) { return upright ? run.row : run.col; };
  const auto end = [&](const CellRun& run) { return upright ? run.row + 1 : run.end_col; };
  for (auto a = first.begin(), b = second.begin(); a != first.end() && b != second.end();) {
    const int32_t from = std::max(start(*a), start(*b));
    const int32_t until = std::min(end(*a), end(*b));
    if (from < until) {
      const Shape gaps = upright ? Shape{b->col - a->col, 0} : Shape{0, b->row - a->row};
      for (LabelledRun run : {*a, *b}) {
        if (!upright) static_cast<CellRun&>(run) = {run.row, from, until};
        hidden.push_back(with_sight(run, gaps, ruler));
      }
    }
    ++(end(*a) == until ? a : b);
  }
}

}  // namespace patchcensus
#endif
