#include "label/label_tile.h"

#include <span>
#include <utility>

#include "base/check.h"
#include "base/room.h"
#include "label/weigh.h"

namespace patchcensus {
namespace {

static_assert(max_tile_side == 1 << batch_side_bits);

Patch patch_of(const LabelSums& sums, Code code, const Rect& tile) {
  return {.first = place_of(tile.col + sums.first() % max_tile_side,
                            tile.row + sums.first() / max_tile_side),
          .area_cells = sums.cells(),
          .perimeter_faces = 2 * uint64_t{sums.half_faces()},
          .upright_faces = 2 * uint64_t{sums.runs()},
          .code = code};
}

template <class PatchOfRun>
void trace_rims(const Scan& scan, const PatchOfRun& patch_of_run, Summary& summary) {
  const auto trace_row = [&](size_t row, Rim& rim) {
    const uint32_t end = scan.first_run[row + 1];
    for (uint32_t run = scan.first_run[row]; run < end; ++run) {
      const int64_t end_col = run + 1 < end ? scan.run_col[run + 1] : summary.rect.cols;
      extend(rim, {static_cast<uint32_t>(end_col - scan.run_col[run]), patch_of_run(run)});
    }
  };
  trace_row(0, summary.rims[north]);
  trace_row(summary.rect.rows - 1, summary.rims[south]);
  for (int64_t row = 0; row < summary.rect.rows; ++row) {
    extend(summary.rims[west], {1, patch_of_run(scan.first_run[row])});
    extend(summary.rims[east], {1, patch_of_run(scan.first_run[row + 1] - 1)});
  }
}

}  // namespace

Summary Labeler::label_tile(const Cells& cells, const Rect& tile, const Frame& frame,
                            Findings& findings, const BatchSink& enclosed) {
  Summary summary{.rect = tile};
  if (frame.ground != nullptr) {
    summary = find_patches(cells, tile, frame.rule, findings);
    weigh_patches(*this, cells, *frame.ground, summary, findings);
  } else {
    scan_and_add_up(cells, tile, frame.rule, findings);
    open_rim_patches(cells.palette, summary);
    hand_over_the_rest(cells.palette, tile, enclosed);
  }
  drop_outer_rims(summary, frame, findings);
  close_enclosed_patches(summary, findings);
  return summary;
}

Summary Labeler::find_patches(const Cells& cells, const Rect& tile, Connectivity rule,
                              Findings& findings) {
  scan_and_add_up(cells, tile, rule, findings);
  Summary summary{.rect = tile};
  summary.open.reserve(scan_.labels);
  patch_of_label_.resize(scan_.labels);
  for (uint32_t label = 0; label < scan_.labels; ++label) {
    const Code code = cells.palette[scan_.sums[label].byte()];
    if (code == no_data) {
      patch_of_label_[label] = no_patch;
    } else if (root_of_label_[label] != label) {
      patch_of_label_[label] = patch_of_label_[root_of_label_[label]];
    } else {
      patch_of_label_[label] = static_cast<uint32_t>(summary.open.size());
      summary.open.push_back(patch_of(scan_.sums[label], code, tile));
    }
  }
  trace_rims(
      scan_, [&](uint32_t run) { return patch_of_run(run); }, summary);
  return summary;
}

// Leaves each patch's sums at its first label, and none at its others.
void Labeler::scan_and_add_up(const Cells& cells, const Rect& tile, Connectivity rule,
                              Findings& findings) {
  scan_tile(cells, tile, rule, scan_);
  root_of_label_.resize(scan_.labels);
  bytes_seen_.clear();
  uint64_t cells_counted = 0;
  uint64_t no_data_cells = 0;
  for (uint32_t label = 0, labels = scan_.labels; label < labels; ++label) {
    root_of_label_[label] = label;
    const uint32_t root = root_of_label_[label] = root_of_label_[scan_.patches.parent(label)];
    const LabelSums own = scan_.sums[label];
    scan_.sums[label] = {own.byte_and_first};
    scan_.sums[root].contact_faces += own.contact_faces;
    scan_.sums[root].runs_and_cells += own.runs_and_cells;
    if (labels_of_byte_[own.byte()]++ == 0) bytes_seen_.push_back(own.byte());
    cells_counted += own.cells();
    no_data_cells += cells.palette[own.byte()] == no_data ? own.cells() : 0;
  }
  CHECK(cells_counted == tile.cell_count(), "labeling {} counted {} cells", to_string(tile),
        cells_counted);
  findings.no_data_cells += no_data_cells;
  collect_edges(cells.palette, findings);

  uint32_t slots = 0;
  for (const uint8_t byte : bytes_seen_) {
    first_slot_[byte] = slots;
    slots += std::exchange(labels_of_byte_[byte], 0);
  }
}

// Takes their sums out of the scan.
void Labeler::open_rim_patches(const Palette& palette, Summary& summary) {
  patch_of_label_.resize(scan_.labels);
  const auto open = [&](uint32_t run) {
    const uint32_t root = root_of_label_[scan_.run_label[run]];
    if (LabelSums& sums = scan_.sums[root]; sums.runs_and_cells != 0) {
      const Code code = palette[sums.byte()];
      patch_of_label_[root] =
          code == no_data ? no_patch : static_cast<uint32_t>(summary.open.size());
      if (code != no_data) summary.open.push_back(patch_of(sums, code, summary.rect));
      sums.runs_and_cells = 0;
    }
    return patch_of_label_[root];
  };
  trace_rims(scan_, open, summary);
}

// A label without sums is written too, and then written over.
void Labeler::hand_over_the_rest(const Palette& palette, const Rect& tile,
                                 const BatchSink& enclosed) {
  for (auto& column : columns_) make_room(column, scan_.labels);
  auto& [first, cells, half_faces, half_upright_faces] = columns_;
  for (const uint8_t byte : bytes_seen_) next_slot_[byte] = first_slot_[byte];
  for (const LabelSums sums : std::span(scan_.sums).first(scan_.labels)) {
    const uint32_t slot = next_slot_[sums.byte()];
    next_slot_[sums.byte()] = slot + (sums.runs_and_cells != 0 ? 1 : 0);
    first[slot] = sums.first();
    cells[slot] = sums.cells();
    half_faces[slot] = sums.half_faces();
    half_upright_faces[slot] = sums.runs();
  }
  for (const uint8_t byte : bytes_seen_) {
    const uint32_t at = first_slot_[byte];
    if (palette[byte] == no_data || next_slot_[byte] == at) continue;
    enclosed({palette[byte], place_of(tile.col, tile.row), next_slot_[byte] - at, &first[at],
              &cells[at], &half_faces[at], &half_upright_faces[at]});
  }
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
