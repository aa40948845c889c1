#include "measuring/links.h"

#include <bit>

#include "measuring/run_sweep.h"

namespace patchcensus {
namespace {

// They then take half a gigabyte, or twice that with their ends.
constexpr size_t max_links = 15'000'000;

// Of the cells that are nearest to each other, the first on the map.
LinkEnds nearest_cells(const CellRun& from, const CellRun& to, const Ruler& ruler) {
  const int64_t turn = ruler.rounded_turn_cols();
  std::pair best{std::numeric_limits<double>::infinity(), LinkEnds()};
  // If a turn ends in half a column, two whole numbers of columns are equally near to it.
  for (const int64_t wanted : {int64_t{0}, turn, turn - 1, -turn, 1 - turn}) {
    const auto east = std::clamp<int64_t>(wanted, to.col - from.end_col + 1, to.end_col - 1 - from.col);
    const auto col = std::max<int64_t>(from.col, to.col - east);
    best = std::min(best, {ruler.cols_apart(std::abs(east), std::abs(east)),
                           {place_of(col, from.row), place_of(col + east, to.row)}});
  }
  return best.second;
}

Result<> too_many_links(const CellRun& run) {
  return fail(Problem::bad_input,
              "Near row {}, column {}, over {} pairs of patches lie within the radius of each "
              "other; use a smaller --radius.",
              run.row, run.col, max_links);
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
  if (keeps_ends_) ends_[at] = link.squared < slot.squared ? ends_of() : std::min(ends_[at], ends_of());
  slot = link;
}

void LinkSet::grow() {
  const size_t size = std::max<size_t>(64, 2 * slots_.size());
  const auto old = std::exchange(slots_, std::vector<Slot>(size));
  const auto old_ends = std::exchange(ends_, std::vector<LinkEnds>(keeps_ends_ ? size : 0));
  count_ = 0;
  for (size_t i = 0; i < old.size(); ++i) {
    if (old[i].high != 0) shorten(slot_for(old[i].low, old[i].high), old[i], [&] { return old_ends[i]; });
  }
}

void LinkSet::add(const PatchLink& link) {
  shorten(slot_for(link.low, link.high), {link.low, link.high, link.squared}, [&] { return link.ends; });
}

// A long geodesic takes time, so it is worked out only if it may shorten the link.
[[gnu::always_inline]] inline void LinkSet::add(const LabelledRun& a, const LabelledRun& b, const MeasureContext& job) {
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

Result<> LinkSet::add_between(const LabelledRuns& runs, const MeasureContext& job) {
  const auto link = [&](const LabelledRun& a, const LabelledRun& b) { add(a, b, job); };
  const auto has_room = [&] { return count_ <= max_links; };
  if (sweep_close_runs(runs, job.ruler, job.squared_radius, link, has_room)) return {};
  return too_many_links(runs[0]);
}

// The sweep finds them once the eastern runs have been moved a turn to the west.
Result<> LinkSet::add_across_antimeridian(const LabelledRuns& runs, const MeasureContext& job) {
  const int64_t turn = job.ruler.rounded_turn_cols();
  const Rect& bounds = job.frame.bounds;
  LabelledRuns moved;  // Each one's `patch` is its place in `runs`, twice, and 1 more if it moved.
  for (size_t i = 0; i < runs.size(); ++i) {
    const LabelledRun& run = runs[i];
    const Rect reach = job.ruler.reach(rect_of(run), job.squared_radius);
    if (reach.col + turn < bounds.end_col()) moved.push_back({run, run.entry, 2 * i});
    if (reach.end_col() - turn > bounds.col) {
      const CellRun west{run.row, static_cast<int32_t>(run.col - turn), static_cast<int32_t>(run.end_col - turn)};
      moved.push_back({west, run.entry, 2 * i + 1});
    }
  }
  const auto link = [&](const LabelledRun& a, const LabelledRun& b) {
    if (a.patch % 2 != b.patch % 2) add(runs[a.patch / 2], runs[b.patch / 2], job);
  };
  const auto has_room = [&] { return count_ <= max_links; };
  if (sweep_close_runs(moved, job.ruler, job.squared_radius, link, has_room)) return {};
  return too_many_links(runs[0]);
}

std::vector<PatchLink> LinkSet::links() const {
  std::vector<PatchLink> links;
  links.reserve(count_);
  for (size_t i = 0; i < slots_.size(); ++i) {
    const auto [low, high, squared] = slots_[i];
    if (high != 0) links.push_back({low, high, squared, keeps_ends_ ? ends_[i] : LinkEnds()});
  }
  return links;
}

}  // namespace patchcensus
