#include "analyses/focal/focal.h"

#include "analyses/moving_window.h"
#include "grid/circle_rows.h"

namespace patchcensus {

tl::unexpected<Error> too_many_classes_to_pair() {
  return fail(Problem::bad_input,
              "A moving window holds more than {} classes, which is too slow for this metric; "
              "merge some with --reclass or --group.",
              max_paired_classes);
}

Result<std::vector<Code>> turn_into_ranks(Cells& cells) {
  const auto is_used = bytes_in_use(cells, cells.rect());
  std::set<Code> codes;
  for (size_t byte = 0; byte < is_used.size(); ++byte) {
    if (is_used[byte] && cells.palette[byte] != no_data) codes.insert(cells.palette[byte]);
  }
  if (codes.size() > max_classes) return too_many_classes();
  replace_bytes(cells, [&](Code code) {
    return codes.contains(code) ? std::distance(codes.begin(), codes.find(code)) : no_rank;
  });
  return std::vector(codes.begin(), codes.end());
}

std::vector<int64_t> FocalQuestion::half_widths(int64_t row) const {
  if (on_ground.radius_m > 0) {
    CircleRows circles(on_ground, reach);
    const auto halves = circles.half_widths(row);
    return {halves.begin(), halves.end()};
  }
  std::vector<int64_t> halves;
  for (int64_t rows = -reach; rows <= reach; ++rows) {
    int64_t half = reach;
    while (!holds(row, half, rows)) --half;
    halves.push_back(half);
  }
  return halves;
}

float FocalQuestion::value_in(const Landscape& window) const {
  const Subject* subject = &window.whole;
  if (code) {
    const auto found = std::ranges::find(window.classes, code, &Subject::code);
    if (found == window.classes.end()) return static_cast<float>(metric->is_amount ? 0 : undefined);
    subject = &*found;
  }
  // The job has been checked against its map, so the projection does not spoil the metric.
  const double value = metric->formula(*subject, window) + 0.0;  // Adding zero turns -0 into 0.
  return static_cast<float>(std::isfinite(value) ? value : undefined);
}

}  // namespace patchcensus
