#include "measuring/links.h"

#include <bit>

#include "measuring/run_sweep.h"

namespace patchcensus {
namespace {

// They then take half a gigabyte, or twice that with their ends.
constexpr size_t max_links = 15'000'000;

// Runs that were moved across the antimeridian have negative columns.
LinkEnds nearest_cells(const CellRun& from, const CellRun& to, int64_t map_cols) {
  const auto nearest_in = [&](const CellRun& run, const CellRun& other) {
    const int32_t col = std::clamp(other.col, run.col, run.end_col - 1);
    return place_of(col < 0 ? col + map_cols : col, run.row);
  };
  return {nearest_in(from, to), nearest_in(to, from)};
}

}  // namespace

void LinkSet::shorten(uint32_t low, uint32_t high, double squared, auto ends_of) {
  if (2 * count_ >= slots_.size()) grow();
  size_t at =
      (uint64_t{low} << 32 | high) * 0x9e3779b97f4a7c15 >> std::countl_zero(slots_.size() - 1);
  while (slots_[at].high != 0 && (slots_[at].low != low || slots_[at].high != high)) {
    at = (at + 1) & (slots_.size() - 1);
  }
  Slot& slot = slots_[at];
  if (slot.high == 0) {
    slot = {low, high};
    ++count_;
  }
  if (keeps_ends_ && squared <= slot.squared) {
    ends_[at] = squared < slot.squared ? ends_of() : std::min(ends_[at], ends_of());
  }
  slot.squared = std::min(slot.squared, squared);
}

void LinkSet::grow() {
  const size_t size = std::max<size_t>(64, 2 * slots_.size());
  const auto old = std::exchange(slots_, std::vector<Slot>(size));
  const auto old_ends = std::exchange(ends_, std::vector<LinkEnds>(keeps_ends_ ? size : 0));
  count_ = 0;
  for (size_t i = 0; i < old.size(); ++i) {
    const auto [low, high, squared] = old[i];
    if (high != 0) shorten(low, high, squared, [&] { return old_ends[i]; });
  }
}

void LinkSet::add(const PatchLink& link) {
  shorten(link.low, link.high, link.squared, [&] { return link.ends; });
}

Result<> LinkSet::add_between(const LabelledRuns& runs, const MeasureContext& job) {
  const auto link = [&](const LabelledRun& a, const LabelledRun& b, int64_t cols) {
    const double squared = job.ruler.squared(a.row, b.row, cols);
    if (squared > job.squared_radius) return;
    shorten(std::min(a.entry, b.entry), std::max(a.entry, b.entry), squared, [&] {
      const int64_t turn = job.map.shape.cols;
      return a.entry < b.entry ? nearest_cells(a, b, turn) : nearest_cells(b, a, turn);
    });
  };
  const auto has_room = [&] { return count_ <= max_links; };
  if (sweep_close_runs(runs, job.ruler, job.squared_radius, link, has_room)) return {};
  return fail(Problem::bad_input,
              "Near row {}, column {}, over {} pairs of patches lie within the radius of each "
              "other; use a smaller --radius.",
              runs[0].row, runs[0].col, max_links);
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
