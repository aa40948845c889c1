#include "measuring/links.h"

#include <bit>

namespace patchcensus {
namespace {

// Of the cells that are nearest to each other, the first on the map.
LinkEnds nearest_cells(const CellRun& from, const CellRun& to, const Ruler& ruler) {
  const int64_t least = int64_t{to.col} - from.end_col + 1;
  const int64_t most = int64_t{to.end_col} - 1 - from.col;
  std::pair best{std::numeric_limits<double>::infinity(), LinkEnds()};
  const auto [first, last] = ruler.turns_near(least, most);
  for (int64_t turns = first; turns <= last; ++turns) {
    // If the turns end in half a column, two whole numbers of columns are equally near to that.
    for (const int64_t back : {0, turns < 0 ? -1 : 1}) {
      const int64_t east = std::clamp(ruler.cols_of_turns(turns) - back, least, most);
      const auto col = std::max<int64_t>(from.col, to.col - east);
      best = std::min(best, {ruler.cols_apart(std::abs(east), std::abs(east)),
                             {place_of(col, from.row), place_of(col + east, to.row)}});
    }
  }
  return best.second;
}

}  // namespace

size_t LinkSet::slot_for(uint32_t low, uint32_t high) {
  if (2 * count_ >= slots_.size()) grow();
  size_t at =
      (uint64_t{low} << 32 | high) * 0x9e3779b97f4a7c15 >> std::countl_zero(slots_.size() - 1);
  while (slots_[at].high != 0 && (slots_[at].low != low || slots_[at].high != high)) {
    at = (at + 1) & (slots_.size() - 1);
  }
  return at;
}

void LinkSet::shorten(size_t at, const Slot& link, auto ends_of) {
  Slot& slot = slots_[at];
  if (link.squared > slot.squared) return;
  count_ += slot.high == 0 ? 1 : 0;
  if (keeps_ends_)
    ends_[at] = link.squared < slot.squared ? ends_of() : std::min(ends_[at], ends_of());
  slot = link;
}

void LinkSet::grow() {
  const size_t size = std::max<size_t>(64, 2 * slots_.size());
  const auto old = std::exchange(slots_, std::vector<Slot>(size));
  const auto old_ends = std::exchange(ends_, std::vector<LinkEnds>(keeps_ends_ ? size : 0));
  count_ = 0;
  for (size_t i = 0; i < old.size(); ++i) {
    if (old[i].high != 0)
      shorten(slot_for(old[i].low, old[i].high), old[i], [&] { return old_ends[i]; });
  }
}

void LinkSet::add(const PatchLink& link) {
  shorten(slot_for(link.low, link.high), {link.low, link.high, link.squared},
          [&] { return link.ends; });
}

// A long geodesic takes time, so it is worked out only if it may shorten the link.
void LinkSet::add(const LabelledRun& a, const LabelledRun& b, const MeasureContext& job) {
  const double cols = cols_between(a, b, job.ruler);
  double squared = job.ruler.squared(a.row, b.row, cols, /*of_interest=*/0);
  if (squared > job.squared_radius) return;
  const auto [low, high] = std::minmax(a.entry, b.entry);
  const size_t at = slot_for(low, high);
  if (squared > slots_[at].squared) return;
  squared = job.ruler.squared(a.row, b.row, cols);
  if (squared > job.squared_radius) return;
  shorten(at, {low, high, squared}, [&] {
    return a.entry < b.entry ? nearest_cells(a, b, job.ruler) : nearest_cells(b, a, job.ruler);
  });
}

std::vector<PatchLink> LinkSet::take_all() {
  std::vector<PatchLink> links;
  links.reserve(count_);
  for (size_t i = 0; i < slots_.size(); ++i) {
    const auto [low, high, squared] = std::exchange(slots_[i], {});
    if (high != 0) links.push_back({low, high, squared, keeps_ends_ ? ends_[i] : LinkEnds()});
  }
  count_ = 0;
  return links;
}

}  // namespace patchcensus
