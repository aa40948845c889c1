#include "measuring/links.h"

#include <bit>

#include "measuring/run_sweep.h"

namespace patchcensus {
namespace {

// They then take a gigabyte.
constexpr size_t max_links = 15'000'000;

// Runs that were moved across the antimeridian have negative columns.
LinkEnds nearest_cells(const CellRun& from, const CellRun& to, int64_t map_cols) {
  const auto nearest_in = [&](const CellRun& run, const CellRun& other) {
    const int32_t col = std::clamp(other.col, run.col, run.end_col - 1);
    return place_of(col < 0 ? col + map_cols : col, run.row);
  };
  return {nearest_in(from, to), nearest_in(to, from)};
}

void shorten(PatchLink& link, const PatchLink& other) {
  if (std::tie(other.squared, other.ends) < std::tie(link.squared, link.ends)) link = other;
}

}  // namespace

PatchLink& LinkSet::link_between(uint32_t low, uint32_t high) {
  if (2 * count_ >= slots_.size()) {
    const std::vector<PatchLink> old = std::exchange(slots_, {});
    slots_.resize(std::max<size_t>(64, 2 * old.size()));
    count_ = 0;
    for (const PatchLink& link : old) {
      if (link.high != 0) add(link);
    }
  }
  size_t at =
      (uint64_t{low} << 32 | high) * 0x9e3779b97f4a7c15 >> std::countl_zero(slots_.size() - 1);
  while (slots_[at].high != 0 && (slots_[at].low != low || slots_[at].high != high)) {
    at = (at + 1) & (slots_.size() - 1);
  }
  if (slots_[at].high == 0) {
    slots_[at] = {low, high, std::numeric_limits<double>::infinity()};
    ++count_;
  }
  return slots_[at];
}

void LinkSet::add(const PatchLink& link) {
  shorten(link_between(link.low, link.high), link);
}

Result<> LinkSet::add_between(const LabelledRuns& runs, const MeasureContext& job) {
  const auto link = [&](const LabelledRun& a, const LabelledRun& b, int64_t cols) {
    const double squared = job.ruler.squared(a.row, b.row, cols);
    if (squared > job.squared_radius) return;
    const auto& [from, to] = a.entry < b.entry ? std::tie(a, b) : std::tie(b, a);
    PatchLink& known = link_between(from.entry, to.entry);
    if (squared > known.squared) return;
    shorten(known, {from.entry, to.entry, squared, nearest_cells(from, to, job.map.shape.cols)});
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
