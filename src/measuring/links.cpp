#include "measuring/links.h"

#include <bit>

#include "measuring/run_sweep.h"

namespace patchcensus {
namespace {

// They then take half a gigabyte.
constexpr size_t max_links = 15'000'000;

}  // namespace

void LinkSet::add(uint32_t a, uint32_t b, double squared) {
  if (2 * count_ >= slots_.size()) {
    const std::vector<PatchLink> old = std::exchange(slots_, {});
    slots_.resize(std::max<size_t>(64, 2 * old.size()));
    count_ = 0;
    for (const PatchLink& link : old) {
      if (link.high != 0) add(link.low, link.high, link.squared);
    }
  }
  const auto [low, high] = std::minmax(a, b);
  size_t at =
      (uint64_t{low} << 32 | high) * 0x9e3779b97f4a7c15 >> std::countl_zero(slots_.size() - 1);
  while (slots_[at].high != 0 && (slots_[at].low != low || slots_[at].high != high)) {
    at = (at + 1) & (slots_.size() - 1);
  }
  if (slots_[at].high == 0) {
    slots_[at] = {low, high, squared};
    ++count_;
  }
  slots_[at].squared = std::min(slots_[at].squared, squared);
}

Result<> LinkSet::add_between(const LabelledRuns& runs, const MeasureContext& job) {
  const auto link = [&](const LabelledRun& a, const LabelledRun& b, int64_t cols) {
    const double squared = job.ruler.squared(a.row, b.row, cols);
    if (squared <= job.squared_radius) add(a.entry, b.entry, squared);
  };
  const auto has_room = [&] { return count_ <= max_links; };
  if (sweep_close_runs(runs, job.ruler, job.squared_radius, link, has_room)) return {};
  return fail(Problem::bad_input,
              "Near row {}, column {}, over {} pairs of patches lie within the radius of each "
              "other; use a smaller --radius.",
              runs[0].row, runs[0].col, max_links);
}

std::vector<PatchLink> LinkSet::take() {
  std::erase_if(slots_, [](const PatchLink& link) { return link.high == 0; });
  count_ = 0;
  return std::exchange(slots_, {});
}

}  // namespace patchcensus
