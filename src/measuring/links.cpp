#include "measuring/links.h"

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
      const double cols = ruler.cols_apart(std::abs(east), std::abs(east));
      best = std::min(best, {ruler.squared(from.row, to.row, cols),
                             {place_of(col, from.row), place_of(col + east, to.row)}});
    }
  }
  return best.second;
}

}  // namespace

void LinksOfPatch::begin(uint32_t entry) {
  for (const PatchLink& link : links_) place_of_entry_[other_end(link)] = no_patch;
  links_.clear();
  entry_ = entry;
}

void LinksOfPatch::add(const PatchLink& link) {
  uint32_t& place = place_of_entry_[other_end(link)];
  if (place == no_patch) {
    place = links_.size();
    links_.push_back(link);
  } else if (link < links_[place]) {
    links_[place] = link;
  }
}

// A long geodesic takes time, so it is worked out only if it may shorten the link.
void LinksOfPatch::add(std::span<const LabelledRun> runs, const Rect& box,
                       const LabelledRun& other) {
  const Ruler& ruler = job_.ruler;
  const uint32_t place = place_of_entry_[other.entry];
  double longest = place == no_patch ? job_.squared_radius : links_[place].squared;
  if (least_squared(other, box, ruler) > longest) return;
  double least = std::numeric_limits<double>::infinity();
  for (const LabelledRun& own : runs) {
    const double squared =
        ruler.squared(own.row, other.row, cols_between(own, other, ruler), longest);
    least = std::min(least, squared);
    if (!keeps_ends_ || squared > longest) continue;
    longest = squared;
    const auto& [low, high] = std::ranges::minmax(own, other, {}, &LabelledRun::entry);
    add({low.entry, high.entry, squared, nearest_cells(low, high, ruler)});
  }
  if (!keeps_ends_ && least <= longest) {
    add({std::min(entry_, other.entry), std::max(entry_, other.entry), least});
  }
}

}  // namespace patchcensus
