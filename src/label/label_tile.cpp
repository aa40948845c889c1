#include "label/label_tile.h"

#include <utility>

#include "base/check.h"
#include "label/weigh.h"

namespace patchcensus {

Summary Labeler::label_tile(const Cells& cells, const Rect& tile, const Frame& frame,
                            Findings& findings) {
  Summary summary = find_patches(cells, tile, frame.rule, findings);
  if (frame.ground != nullptr) weigh_patches(*this, cells, *frame.ground, summary, findings);
  drop_outer_rims(summary, frame, findings);
  close_enclosed_patches(summary, findings);
  return summary;
}

Summary Labeler::find_patches(const Cells& cells, const Rect& tile, Connectivity rule,
                              Findings& findings) {
  scan_tile(cells, tile, rule, scan_);
  Summary summary{.rect = tile};
  add_up_patches(cells, summary, findings);
  collect_edges(cells.palette, findings);
  trace_rims(summary);
  return summary;
}

void Labeler::add_up_patches(const Cells& cells, Summary& summary, Findings& findings) {
  const Rect& tile = summary.rect;
  std::array<bool, 256> seen{};
  bytes_seen_.clear();
  patch_of_label_.resize(scan_.labels);
  summary.open.reserve(scan_.labels);
  uint64_t cells_counted = 0;
  for (uint32_t label = 0; label < scan_.labels; ++label) {
    const LabelSums& sums = scan_.sums[label];
    uint32_t& index = patch_of_label_[label];
    if (const uint32_t parent = scan_.patches.parent(label); parent != label) {
      index = patch_of_label_[parent];
    } else {
      const int64_t col = tile.col + (sums.first & 0xffff);
      const int64_t row = tile.row + (sums.first >> 16);
      const uint8_t byte = *cells.at(col, row);
      if (!std::exchange(seen[byte], true)) bytes_seen_.push_back(byte);
      const Code code = cells.palette[byte];
      index = code == no_data ? no_patch : static_cast<uint32_t>(summary.open.size());
      if (code != no_data) summary.open.push_back({.first = place_of(col, row), .code = code});
    }
    cells_counted += sums.cells;
    if (index == no_patch) {
      findings.no_data_cells += sums.cells;
      continue;
    }
    // A run has two upright faces, and two level ones for each cell, less those in contact.
    Patch& patch = summary.open[index];
    patch.area_cells += sums.cells;
    patch.upright_faces += 2 * uint64_t{sums.runs};
    patch.perimeter_faces += 2 * (uint64_t{sums.runs} + sums.cells - sums.contact_faces);
  }
  CHECK(cells_counted == tile.cell_count(), "labeling {} counted {} cells", to_string(tile),
        cells_counted);
}

void Labeler::collect_edges(const Palette& palette, Findings& findings) {
  for (const uint8_t a : bytes_seen_) {
    for (const uint8_t b : bytes_seen_) {
      if (const uint32_t faces = std::exchange(scan_.upright_faces[a * 256 + b], 0)) {
        findings.add_edge(palette[a], palette[b], faces, true);
      }
      if (const uint32_t faces = std::exchange(scan_.level_faces[a * 256 + b], 0)) {
        findings.add_edge(palette[a], palette[b], faces, false);
      }
    }
  }
}

void Labeler::trace_rims(Summary& summary) const {
  const auto trace_row = [&](size_t row, Rim& rim) {
    const uint32_t end = scan_.first_run[row + 1];
    for (uint32_t run = scan_.first_run[row]; run < end; ++run) {
      const int64_t end_col = run + 1 < end ? scan_.run_col[run + 1] : summary.rect.cols;
      extend(rim, {static_cast<uint32_t>(end_col - scan_.run_col[run]), patch_of_run(run)});
    }
  };
  trace_row(0, summary.rims[north]);
  trace_row(summary.rect.rows - 1, summary.rims[south]);
  for (int64_t row = 0; row < summary.rect.rows; ++row) {
    extend(summary.rims[west], {1, patch_of_run(scan_.first_run[row])});
    extend(summary.rims[east], {1, patch_of_run(scan_.first_run[row + 1] - 1)});
  }
}

Summary label_uniform(Code code, const Rect& rect, const Frame& frame, Findings& findings) {
  Summary summary{.rect = rect};
  if (code == no_data) {
    findings.no_data_cells += rect.cell_count();
  } else {
    summary.open.push_back({.first = place_of(rect.col, rect.row),
                            .area_cells = rect.cell_count(),
                            .perimeter_faces = static_cast<uint64_t>(2 * (rect.cols + rect.rows)),
                            .upright_faces = static_cast<uint64_t>(2 * rect.rows),
                            .code = code});
  }
  if (code != no_data && frame.ground != nullptr) {
    const Ground& ground = *frame.ground;
    summary.open[0].ground_area = rect.cols * ground.area(rect.row, rect.rows);
    summary.open[0].ground_length =
        2 * ground.height(rect.row, rect.rows) +
        rect.cols * Uint128{ground.width(rect.row) + ground.width(rect.end_row())};
  }
  for (const Side side : all_sides) {
    summary.rims[side] = {
        {static_cast<uint32_t>(length_of(side, rect)), code == no_data ? no_patch : 0}};
  }
  if (code != no_data && frame.edge_depth > 0) {
    summary.cores.push_back(Summary(summary));
    summary.open[0].core_size = summary.open[0].size();
    summary.open[0].cores = 1;
  }
  drop_outer_rims(summary, frame, findings);
  close_enclosed_patches(summary, findings);
  return summary;
}

}  // namespace patchcensus
