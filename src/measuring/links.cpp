#include "measuring/links.h"

#include <bit>

namespace patchcensus {
namespace {

// They then take half a gigabyte.
constexpr size_t max_links = 15'000'000;

// The runs of each row that has any.
std::vector<std::span<const LabelledRun>> rows_of(const LabelledRuns& runs) {
  std::vector<std::span<const LabelledRun>> rows;
  for (auto begin = runs.begin(); begin != runs.end();) {
    const auto end = std::ranges::upper_bound(begin, runs.end(), begin->row, {}, &CellRun::row);
    rows.emplace_back(begin, end);
    begin = end;
  }
  return rows;
}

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

// Each row is swept together with itself, and with each row within reach below it.
Result<> LinkSet::add_between(const LabelledRuns& runs, const MeasureContext& job) {
  const auto rows = rows_of(runs);
  for (auto upper = rows.begin(); upper != rows.end(); ++upper) {
    const Rect reach = job.ruler.reach({0, upper->front().row, 1, 1}, job.squared_radius);
    const int64_t cols = -reach.col;
    for (auto lower = upper; lower != rows.end() && lower->front().row < reach.end_row(); ++lower) {
      auto first = lower->begin();
      for (const LabelledRun& a : *upper) {
        while (first != lower->end() && first->end_col + cols <= a.col) ++first;
        for (auto b = first; b != lower->end() && b->col < a.end_col + cols; ++b) {
          if (b->entry == a.entry) continue;
          const double squared = job.ruler.squared(a.row, b->row, cols_between(a, *b));
          if (squared <= job.squared_radius) add(a.entry, b->entry, squared);
        }
      }
      if (count_ <= max_links) continue;
      return fail(Problem::bad_input,
                  "Around row {}, over {} pairs of patches lie within the radius of each other; "
                  "use a smaller --radius.",
                  upper->front().row, max_links);
    }
  }
  return {};
}

std::vector<PatchLink> LinkSet::take() {
  std::erase_if(slots_, [](const PatchLink& link) { return link.high == 0; });
  count_ = 0;
  return std::exchange(slots_, {});
}

}  // namespace patchcensus
