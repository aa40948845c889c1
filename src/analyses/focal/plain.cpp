// For `verify`: each window's totals, as a census of it would have them.
#include "analyses/focal/focal.h"
#include "analyses/moving_window.h"

namespace patchcensus {
namespace {

Totals totals_around(int64_t col, int64_t row, const PlainRows& land, const FocalQuestion& asked,
                     const MapInfo& map) {
  const auto code_at = [&](int64_t x, int64_t y) {
    return asked.holds(x - col, y - row) ? land.code_at(x, y) : no_data;
  };
  const Frame frame{.ground = map.ground.get()};
  Totals totals;
  for (int64_t y = row - asked.reach; y <= row + asked.reach; ++y) {
    for (int64_t x = col - asked.reach; x <= col + asked.reach; ++x) {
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

}  // namespace

Result<Canvas<float>> count_plainly(const Inputs& inputs, const FocalQuestion& asked,
                                    const Rect& rect) {
  const MapInfo& map = inputs.map->info();
  const SizeMetrics size_metrics = inputs.job.size_metrics(map);
  TRY_ASSIGN(const PlainRows land, PlainRows::around(inputs, rect, asked.reach));
  Canvas<float> canvas{rect};
  for (int64_t row = rect.row; row < rect.end_row(); ++row) {
    for (int64_t col = rect.col; col < rect.end_col(); ++col) {
      float& value = canvas.values.emplace_back(undefined);
      if (land.code_at(col, row) == no_data) continue;
      const Totals totals = totals_around(col, row, land, asked, map);
      if (asked.counts == Counts::pairs_of_classes && totals.classes.size() > max_paired_classes) {
        return too_many_classes_to_pair();
      }
      value = asked.value_in(Landscape(totals, size_metrics, inputs.job.metric_options));
    }
  }
  return canvas;
}

}  // namespace patchcensus
