#include "measuring/plain_measurer.h"

#include "grid/summary.h"
#include "outlines/plain_outline.h"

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
        patch.area_cells,
        patch.size(),
        {west_end.col + shift, top.row, east_end.col + 1 - west_end.col, bottom.row + 1 - top.row}};
    facts.box = context_.box_of_whole(facts);
    facts_.push_back(facts);
    cells_.push_back(std::move(cells));
    for (const Cell& cell : edge_of(facts_.size() - 1)) {
      edge_cols_[{patch.code, cell.row}].push_back(within_one_turn(cell.col));
    }
    ++patches_of_class_[patch.code];
  }

  void set_centre(uint32_t number, std::array<double, 2> centre) { facts_[number].centre = centre; }

  // It compares the patch's edge with that of its class, in rows further and further away.
  [[nodiscard]] Nearest nearest_to(uint32_t number) const {
    const Code code = facts_[number].code;
    const Ruler& ruler = context_.ruler;
    Nearest nearest;
    std::vector<Cell> edge = patches_of_class_.at(code) > 1 ? edge_of(number) : std::vector<Cell>();
    const auto look_along = [&](Cell from, int64_t row) {
      const auto found = edge_cols_.find({code, row});
      if (found == edge_cols_.end()) return;
      for (const int64_t col : found->second) {
        const double squared =
            ruler.squared(from.row, row, cols_between(from.col, col), nearest.squared);
        if (squared > nearest.squared || patch_at(col, row) == number) continue;
        nearest = std::min(nearest, {squared, facts_[patch_at(col, row)].first});
      }
    };
    for (int64_t rows = 0; rows < bounds_.rows; ++rows) {
      const auto may_reach = [&](Cell cell) {
        return rows <= ruler.rows_in_reach({cell.col, cell.row, 1, 1}, nearest.squared);
      };
      if (std::ranges::none_of(edge, may_reach)) break;
      for (const Cell cell : edge) {
        look_along(cell, cell.row - rows);
        look_along(cell, cell.row + rows);
      }
    }
    return nearest;
  }

  // It looks at every cell near the patch's edge, of whatever class.
  [[nodiscard]] std::vector<std::pair<Neighbour, LinkEnds>> neighbours_of(uint32_t number,
                                                                          double radius) const {
    const Ruler& ruler = context_.ruler;
    std::map<uint32_t, std::pair<double, LinkEnds>> distances;
    const auto look_at = [&](Cell cell, const Rect& near) {
      for (int64_t row = near.row; row < near.end_row(); ++row) {
        for (int64_t col = near.col; col < near.end_col(); ++col) {
          const uint32_t other = patch_at(col, row);
          if (other == no_patch || other == number) continue;
          const auto known = distances.find(other);
          const double most = known == distances.end() ? radius : known->second.first;
          const double squared = ruler.squared(cell.row, row, cols_between(cell.col, col), most);
          if (squared > most) continue;
          const std::pair link{squared, LinkEnds{place_of(cell.col, cell.row), place_of(col, row)}};
          auto& least = distances.try_emplace(other, link).first->second;
          least = std::min(least, link);
        }
      }
    };
    for (Cell cell : edge_of(number)) {
      cell.col = on_the_map(cell.col);
      const Rect reach = ruler.reach({cell.col, cell.row, 1, 1}, radius);
      const auto [first, last] =
          ruler.turns_near(bounds_.col - cell.col, bounds_.end_col() - cell.col);
      for (int64_t turns = first; turns <= last; ++turns) {
        const int64_t col = reach.col + ruler.cols_of_turns(turns);
        look_at(cell, intersect({col, reach.row, reach.cols, reach.rows}, bounds_));
      }
    }
    std::vector<std::pair<Neighbour, LinkEnds>> neighbours;
    neighbours.reserve(distances.size());
    for (const auto& [other, link] : distances) {
      neighbours.emplace_back(Neighbour{facts_[number].code, facts_[other], link.first},
                              link.second);
    }
    return neighbours;
  }

  // It floods from each patch in turn through its neighbours. Requires: the patches are in order.
  std::vector<PatchGroup> find_groups() {
    std::vector<PatchGroup> groups;
    std::set<Place> seen;
    for (const PatchFacts& first : facts_) {
      if (!seen.insert(first.first).second) continue;
      PatchGroup& group = groups.emplace_back(PatchGroup{first.first, first.code});
      for (std::vector<size_t> waiting{static_cast<size_t>(&first - facts_.data())};
           !waiting.empty();) {
        const size_t number = waiting.back();
        waiting.pop_back();
        facts_[number].group = group.first;
        group.size += facts_[number].size;
        for (const auto& [other, ends] : neighbours_of(number, context_.squared_gap)) {
          if (other.patch.code != group.code || !seen.insert(other.patch.first).second) continue;
          waiting.push_back(&other.patch - facts_.data());
        }
      }
    }
    return groups;
  }

  [[nodiscard]] std::string outline_of(uint32_t number) const {
    std::set<Place> places;
    for (const Cell cell : cells_[number]) {
      places.insert(place_of(within_one_turn(cell.col), cell.row));
    }
    return wkb_of(outline_plainly(std::move(places)), context_.map.transform);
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

  [[nodiscard]] std::vector<Cell> edge_of(uint32_t number) const {
    std::vector<Cell> edge;
    std::ranges::copy_if(cells_[number], std::back_inserter(edge), [&](Cell at) {
      return is_held_twice(at.col) || patch_at(at.col - 1, at.row) != number ||
             patch_at(at.col + 1, at.row) != number || patch_at(at.col, at.row - 1) != number ||
             patch_at(at.col, at.row + 1) != number;
    });
    return edge;
  }

  // The short way round.
  [[nodiscard]] double cols_between(int64_t a, int64_t b) const {
    const int64_t cols = std::abs(on_the_map(a) - on_the_map(b));
    return context_.ruler.cols_apart(cols, cols);
  }

  // On a map of over 360 degrees, even a cell deep in a patch may have another patch's on top of
  // it.
  [[nodiscard]] bool is_held_twice(int64_t col) const {
    const int64_t turn = context_.ruler.rounded_turn_cols();
    return bounds_.cols > turn &&
           (col + turn <= bounds_.end_col() || col - turn >= bounds_.col - 1);
  }

  [[nodiscard]] int64_t on_the_map(int64_t col) const {
    const int64_t turn = context_.map.shape.cols;
    return context_.map.wraps ? (col % turn + turn) % turn : col;
  }

  [[nodiscard]] int64_t within_one_turn(int64_t col) const {
    return context_.frame.wraps ? on_the_map(col) : col;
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
  std::map<std::pair<Code, int64_t>, std::vector<int64_t>> edge_cols_;  // By class and row.
  std::map<Code, size_t> patches_of_class_;
};

}  // namespace

MeasuredRows measure_plainly(const MeasureSet& measures, const std::vector<Code>& codes,
                             std::vector<Patch> patches) {
  std::ranges::sort(patches);
  PlainLandscape land(measures.context(), codes);
  for (const Patch& patch : patches) land.add_patch(patch);
  MeasuredRows rows;
  if (measures.needs().groups) rows.groups = land.find_groups();
  for (uint32_t number = 0; number < patches.size(); ++number) {
    const PlainPatch patch = land.patch(number);
    land.set_centre(number, measures.centre_of(patch));
    std::vector<Neighbour> neighbours;
    if (measures.needs().neighbours) {
      for (const auto& [other, ends] :
           land.neighbours_of(number, measures.context().squared_radius)) {
        neighbours.push_back(other);
        if (other.patch.first < patch.facts.first) continue;
        measures.list_link(patch.facts, other.patch, other.squared, ends, rows);
      }
    }
    const Nearest nearest = measures.needs().nearest ? land.nearest_to(number) : Nearest();
    const StateColumns states = measures.blank_states(1);
    measures.for_each([&](const Measure& measure, size_t i) {
      measure.add_plainly({*states[i]}, patch);
      for (const Neighbour& neighbour : neighbours) measure.meet({*states[i]}, neighbour);
    });
    measures.finish(states, 0, {patches[number], patch.facts, nearest}, rows);
    if (measures.needs().outlines && measures.keeps(patch.facts)) {
      rows.outlines.push_back(land.outline_of(number));
    }
  }
  return rows;
}

}  // namespace patchcensus
