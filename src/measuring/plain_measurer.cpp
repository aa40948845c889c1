#include "measuring/plain_measurer.h"

#include "grid/summary.h"

namespace patchcensus {
namespace {

using Cell = PlainPatch::Cell;

class PlainLandscape {
 public:
  PlainLandscape(const MeasureContext& context, const std::vector<Code>& codes)
      : context_(context),
        bounds_(context.frame.bounds),
        codes_(codes),
        patch_of_cell_(codes.size(), no_patch) {}

  void add_patch(const Patch& patch) {
    std::vector<Cell> cells = flood(patch);
    const auto [west_end, east_end] = std::ranges::minmax(cells, {}, &Cell::col);
    const auto [top, bottom] = std::ranges::minmax(cells, {}, &Cell::row);
    const int64_t shift = within_one_turn(west_end.col) - west_end.col;
    for (Cell& cell : cells) cell.col += shift;
    PatchFacts facts{
        patch.first,
        patch.code,
        patch.size(),
        {west_end.col + shift, top.row, east_end.col + 1 - west_end.col, bottom.row + 1 - top.row}};
    if (context_.circles_the_globe(facts)) {
      facts.box = {bounds_.col, facts.box.row, bounds_.cols, facts.box.rows};
    }
    facts_.push_back(facts);
    cells_.push_back(std::move(cells));
  }

  [[nodiscard]] PlainPatch patch(uint32_t number) const {
    return {cells_[number], facts_[number], std::bind_front(&PlainLandscape::code_at, this),
            [this, number](int64_t col, int64_t row) { return patch_at(col, row) == number; }};
  }

 private:
  // A step across the antimeridian leaves the columns of the map, so the cells stay side by side.
  std::vector<Cell> flood(const Patch& patch) {
    std::vector<Cell> cells;
    const auto visit = [&](int64_t col, int64_t row) {
      if (code_at(col, row) != patch.code || patch_at(col, row) != no_patch) return;
      patch_of_cell_[index_of(col, row).value()] = facts_.size();
      cells.push_back({col, row});
    };
    visit(col_of(patch.first), row_of(patch.first));
    for (size_t i = 0; i < cells.size(); ++i) {
      for (const int64_t down : {-1, 0, 1}) {
        for (const int64_t across : {-1, 0, 1}) {
          if (down != 0 && across != 0 && context_.frame.rule == Connectivity::four) continue;
          visit(cells[i].col + across, cells[i].row + down);
        }
      }
    }
    return cells;
  }

  [[nodiscard]] int64_t within_one_turn(int64_t col) const {
    return context_.frame.wraps ? (col % bounds_.cols + bounds_.cols) % bounds_.cols : col;
  }
  [[nodiscard]] std::optional<size_t> index_of(int64_t col, int64_t row) const {
    col = within_one_turn(col);
    if (!bounds_.contains({col, row, 1, 1})) return std::nullopt;
    return (row - bounds_.row) * bounds_.cols + (col - bounds_.col);
  }
  [[nodiscard]] Code code_at(int64_t col, int64_t row) const {
    const auto index = index_of(col, row);
    return index ? codes_[*index] : no_data;
  }
  [[nodiscard]] uint32_t patch_at(int64_t col, int64_t row) const {
    const auto index = index_of(col, row);
    return index ? patch_of_cell_[*index] : no_patch;
  }

  const MeasureContext& context_;
  Rect bounds_;
  const std::vector<Code>& codes_;
  std::vector<uint32_t> patch_of_cell_;
  std::vector<PatchFacts> facts_;  // These two for each patch.
  std::vector<std::vector<Cell>> cells_;
};

}  // namespace

MeasuredRows measure_plainly(const MeasureSet& measures, const std::vector<Code>& codes,
                             std::vector<Patch> patches) {
  std::ranges::sort(patches);
  PlainLandscape land(measures.context(), codes);
  for (const Patch& patch : patches) land.add_patch(patch);
  MeasuredRows rows;
  for (uint32_t number = 0; number < patches.size(); ++number) {
    const PlainPatch patch = land.patch(number);
    const StateColumns states = measures.blank_states(1);
    measures.for_each(
        [&](const Measure& measure, size_t i) { measure.add_plainly({*states[i]}, patch); });
    measures.finish(states, 0, {patches[number], patch.facts}, rows);
  }
  return rows;
}

}  // namespace patchcensus
