// For `verify`: each window's totals, as a census of it would have them.
#include "analyses/focal/focal.h"
#include "analyses/moving_window.h"

namespace patchcensus {
namespace {

// Which cells the windows of one row hold.
class Stencil {
 public:
  Stencil(const FocalQuestion& asked, int64_t row) : reach_(asked.reach) {
    for (int64_t rows = -reach_; rows <= reach_; ++rows) {
      for (int64_t cols = -reach_; cols <= reach_; ++cols)
        held_.push_back(asked.holds(row, cols, rows));
    }
  }

  [[nodiscard]] int64_t reach() const { return reach_; }
  [[nodiscard]] bool holds(int64_t cols, int64_t rows) const {
    return std::max(std::abs(cols), std::abs(rows)) <= reach_ &&
           held_[(rows + reach_) * (2 * reach_ + 1) + cols + reach_];
  }

 private:
  int64_t reach_;
  std::vector<bool> held_;
};

Totals totals_around(int64_t col, int64_t row, const PlainRows& land, const Stencil& window,
                     const MapInfo& map) {
  const auto code_at = [&](int64_t x, int64_t y) {
    return window.holds(x - col, y - row) ? land.code_at(x, y) : no_data;
  };
  const Frame frame{.ground = map.ground.get()};
  Totals totals;
  for (int64_t y = row - window.reach(); y <= row + window.reach(); ++y) {
    for (int64_t x = col - window.reach(); x <= col + window.reach(); ++x) {
      const Code code = code_at(x, y);
      if (code == no_data) continue;
      ClassTotals& of_class = totals.classes[code];
      ++of_class.cells;
      of_class.spreads[area].sum += cell_size_in(map, y);
      const auto face = [&](Code other, int64_t line, bool upright) {
        if (other != code) ++of_class.faces;
        if (other <= code) return;
        totals.edges[{code, other}] += {1, upright ? 1U : 0U, frame.length(line, 1, upright)};
      };
      face(code_at(x - 1, y), y, /*upright=*/true);
      face(code_at(x + 1, y), y, /*upright=*/true);
      face(code_at(x, y - 1), y, /*upright=*/false);
      face(code_at(x, y + 1), y + 1, /*upright=*/false);
    }
  }
  return totals;
}

// Takes the patch that holds this cell out of `left`, by a flood fill.
PatchSize take_patch(std::pair<int64_t, int64_t> first, const auto& code_at,
                     std::set<std::pair<int64_t, int64_t>>& left, const Inputs& inputs) {
  const MapInfo& map = inputs.map->info();
  PatchSize patch;
  left.erase(first);
  for (std::vector waiting{first}; !waiting.empty();) {
    const auto [x, y] = waiting.back();
    waiting.pop_back();
    ++patch.area_cells;
    if (map.ground) patch.ground_area += map.ground->area(y);
    for (const int dy : {-1, 0, 1}) {
      for (const int dx : {-1, 0, 1}) {
        const bool shares_face = std::abs(dx) + std::abs(dy) == 1;
        const bool is_alike = code_at(x + dx, y + dy) == code_at(x, y);
        if (shares_face && !is_alike) ++patch.perimeter_faces;
        if (is_alike && (shares_face || inputs.job.connectivity == Connectivity::eight) &&
            left.erase({x + dx, y + dy}) > 0) {
          waiting.emplace_back(x + dx, y + dy);
        }
      }
    }
  }
  return patch;
}

// Perimeters are counted in faces only, which is all that the focal metrics of patches need.
Totals patches_around(int64_t col, int64_t row, const PlainRows& land, const Stencil& window,
                      const Inputs& inputs, const SizeMetrics& size_metrics) {
  const auto code_at = [&](int64_t x, int64_t y) {
    return window.holds(x - col, y - row) ? land.code_at(x, y) : no_data;
  };
  std::set<std::pair<int64_t, int64_t>> left;
  for (int64_t y = row - window.reach(); y <= row + window.reach(); ++y) {
    for (int64_t x = col - window.reach(); x <= col + window.reach(); ++x) {
      if (code_at(x, y) != no_data) left.emplace(x, y);
    }
  }
  Totals totals;
  while (!left.empty()) {
    const auto first = *left.begin();
    const PatchSize patch = take_patch(first, code_at, left, inputs);
    ClassTotals& of_class = totals.classes[code_at(first.first, first.second)];
    of_class.add(patch, 1, size_metrics);
    ++of_class.patch_sizes[patch];
  }
  return totals;
}

}  // namespace

Result<FocalValues> count_plainly(const Inputs& inputs, const FocalQuestion& asked,
                                  const Rect& rect) {
  const MapInfo& map = inputs.map->info();
  const SizeMetrics size_metrics = inputs.job.size_metrics(map);
  TRY_ASSIGN(const PlainRows land, PlainRows::around(inputs, rect, asked.reach));
  FocalValues values;
  for (int64_t row = rect.row; row < rect.end_row(); row += asked.stride) {
    const Stencil window(asked, row);
    for (int64_t col = rect.col; col < rect.end_col(); col += asked.stride) {
      float& value = values.emplace_back(undefined);
      if (land.code_at(col, row) == no_data) continue;
      const Totals totals = asked.counts == Counts::patches
                                ? patches_around(col, row, land, window, inputs, size_metrics)
                                : totals_around(col, row, land, window, map);
      if (asked.counts == Counts::pairs_of_classes && totals.classes.size() > max_paired_classes) {
        return too_many_classes_to_pair();
      }
      value = asked.value_in(Landscape(totals, size_metrics, inputs.job.metric_options));
    }
  }
  return values;
}

}  // namespace patchcensus
