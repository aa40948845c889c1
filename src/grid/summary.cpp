#include "grid/summary.h"

namespace patchcensus {
namespace {

void close_into(std::vector<Patch>& closed, Summary& summary) {
  std::vector<uint32_t> number(summary.open.size(), no_patch);
  size_t runs = 0;
  for (const Rim& rim : summary.rims) runs += rim.size();
  std::vector<Patch> open;
  open.reserve(std::min(runs, number.size()));
  for (Rim& rim : summary.rims) {
    for (RimRun& run : rim) {
      if (run.patch == no_patch) continue;
      if (number[run.patch] == no_patch) {
        number[run.patch] = static_cast<uint32_t>(open.size());
        open.push_back(summary.open[run.patch]);
      }
      run.patch = number[run.patch];
    }
  }
  for (size_t i = 0; i < number.size(); ++i) {
    if (number[i] == no_patch) closed.push_back(summary.open[i]);
  }
  summary.open = std::move(open);
}

}  // namespace

bool is_seam(Side side, const Rect& rect, const Frame& frame) {
  const Rect& bounds = frame.bounds;
  switch (side) {
    case north:
      return rect.row > bounds.row;
    case south:
      return rect.end_row() < bounds.end_row();
    case west:
      return frame.wraps || rect.col > bounds.col;
    case east:
      return frame.wraps || rect.end_col() < bounds.end_col();
  }
  return false;
}

void drop_outer_rims(Summary& summary, const Frame& frame, Findings& findings) {
  for (const Side side : all_sides) {
    if (is_seam(side, summary.rect, frame)) continue;
    const bool upright = is_upright(side);
    int64_t row = side == south ? summary.rect.end_row() : summary.rect.row;
    for (const RimRun& run : summary.rims[side]) {
      if (run.patch != no_patch) {
        findings.add_edge(summary.open[run.patch].code, no_data, run.length_cells, upright,
                          frame.length(row, run.length_cells, upright));
      }
      if (upright) row += run.length_cells;
    }
    summary.rims[side].clear();
    for (Summary& layer : summary.cores) layer.rims[side].clear();
  }
}

void close_enclosed_patches(Summary& summary, Findings& findings) {
  close_into(findings.closed, summary);
  if (summary.cores.empty()) return;
  close_into(findings.closed_cores, summary.cores.front());
  if (summary.cores.front().open.empty()) summary.cores.clear();
}

}  // namespace patchcensus
