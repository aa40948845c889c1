#include "measuring/antimeridian.h"

#include "grid/seam_walk.h"

namespace patchcensus {

std::vector<int64_t> shifts_at_antimeridian(const Summary& whole, const Frame& frame) {
  // For each piece, those that it touches, and how far they move if it does not.
  std::vector<std::vector<std::pair<uint32_t, int64_t>>> touching(whole.open.size());
  const auto touch = [&](uint32_t at_east, uint32_t at_west, uint32_t /*faces*/ = 0) {
    if (at_east == no_patch || at_west == no_patch) return;
    if (whole.open[at_east].code != whole.open[at_west].code) return;
    touching[at_east].emplace_back(at_west, frame.bounds.cols);
    touching[at_west].emplace_back(at_east, -frame.bounds.cols);
  };
  walk_seam(whole.rims[east], whole.rims[west], touch,
            [&](uint32_t a, uint32_t b, uint32_t next_a, uint32_t next_b) {
              if (frame.rule != Connectivity::eight) return;
              touch(a, next_b);
              touch(next_a, b);
            });

  std::vector<int64_t> shifts(whole.open.size());
  std::vector<bool> is_placed(shifts.size());
  for (uint32_t start = 0; start < shifts.size(); ++start) {
    if (is_placed[start]) continue;
    is_placed[start] = true;
    std::vector<uint32_t> patch{start};
    int64_t least = 0;
    for (size_t i = 0; i < patch.size(); ++i) {
      for (const auto& [other, step] : touching[patch[i]]) {
        if (is_placed[other]) continue;
        is_placed[other] = true;
        shifts[other] = shifts[patch[i]] + step;
        least = std::min(least, shifts[other]);
        patch.push_back(other);
      }
    }
    for (const uint32_t piece : patch) shifts[piece] -= least;
  }
  return shifts;
}

}  // namespace patchcensus
