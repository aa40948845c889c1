#include "label/label_tile.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/room.h"
#include "label/cores.h"

namespace patchcensus {
namespace {

static_assert(max_tile_side == 1 << batch_side_bits);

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
  // Most rows begin and end with the same labels as the row above, which saves looking them up.
  const auto trace_end = [&](size_t row, uint32_t run, uint32_t run_above, Rim& rim) {
    if (row > 0 && scan.run_label[run] == scan.run_label[run_above]) {
      ++rim.back().length_cells;
    } else {
      extend(rim, {1, patch_of_run(run)});
    }
  };
  uint32_t first_above = 0;
  for (int64_t row = 0; row < summary.rect.rows; ++row) {
    const uint32_t first = scan.first_run[row];
    trace_end(row, first, std::exchange(first_above, first), summary.rims[west]);
    trace_end(row, scan.first_run[row + 1] - 1, first - 1, summary.rims[east]);
  }
}

}  // namespace

Summary Labeler::label_tile(const Cells& cells, const Rect& tile, const Frame& frame,
                            Findings& findings, const BatchSink& enclosed) {
  scan_and_add_up(cells, tile, frame, findings);
  Summary summary{.rect = tile};
  trace_rims(
      scan_, [&](uint32_t run) { return open_patch_of_run(run, cells.palette, summary); }, summary);
  if (frame.edge_depth > 0) add_cores(cells, frame, summary);
  hand_over_the_rest(cells.palette, tile, enclosed);
  drop_outer_rims(summary, frame, findings);
  close_enclosed_patches(summary, findings);
  return summary;
}

// Gives the summary its rims.
void Labeler::number_patches(const Palette& palette, Summary& summary, const auto& take) {
  for (uint32_t label = 0, patches = 0; label < scan_.labels; ++label) {
    const Code code = palette[scan_.sums[label].byte()];
    if (code == no_data) {
      patch_of_label_[label] = no_patch;
    } else if (root_of_label_[label] != label) {
      patch_of_label_[label] = patch_of_label_[root_of_label_[label]];
    } else {
      patch_of_label_[label] = patches++;
      take(patch_of(label, code, summary.rect));
    }
  }
  trace_rims(scan_, [&](uint32_t run) { return patch_of_run(run); }, summary);
}

Summary Labeler::find_patches(const Cells& cells, const Rect& tile, const Frame& frame,
                              Findings& findings) {
  scan_and_add_up(cells, tile, frame, findings);
  Summary summary{.rect = tile};
  summary.open.reserve(scan_.labels);
  number_patches(cells.palette, summary, [&](const Patch& each) { summary.open.push_back(each); });
  return summary;
}

std::array<Rim, 4> Labeler::visit_patches(const Cells& cells, const Rect& tile, const Frame& frame,
                                          Findings& findings,
                                          const std::function<void(const Patch&)>& take) {
  scan_and_add_up(cells, tile, frame, findings);
  Summary summary{.rect = tile};
  number_patches(cells.palette, summary, take);
  return std::move(summary.rims);
}

// Leaves each patch's sums at its first label, and none at its others.
void Labeler::scan_and_add_up(const Cells& cells, const Rect& tile, const Frame& frame,
                              Findings& findings) {
  scan_tile(cells, tile, frame.rule, scan_, frame.ground);
  on_ground_ = frame.ground != nullptr;
  make_room(root_of_label_, scan_.labels);
  make_room(patch_of_label_, scan_.labels);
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
    if (on_ground_) {
      const TrueSize size = std::exchange(scan_.true_sizes[label], {});
      scan_.true_sizes[root].area += size.area;
      scan_.true_sizes[root].length += size.length;
    }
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

Patch Labeler::patch_of(uint32_t root, Code code, const Rect& tile) const {
  const LabelSums& sums = scan_.sums[root];
  const TrueSize size = on_ground_ ? scan_.true_sizes[root] : TrueSize();
  return {.first = place_of(tile.col + sums.first() % max_tile_side,
                            tile.row + sums.first() / max_tile_side),
          .area_cells = sums.cells(),
          .perimeter_faces = 2 * uint64_t{sums.half_faces()},
          .upright_faces = 2 * uint64_t{sums.runs()},
          .code = code,
          .ground_area = size.area,
          .ground_length = size.length};
}

// Moves the run's patch from the scan to the summary, unless it is there already, and returns its
// number there.
uint32_t Labeler::open_patch_of_run(uint32_t run, const Palette& palette, Summary& summary) {
  const uint32_t root = root_of_label_[scan_.run_label[run]];
  if (LabelSums& sums = scan_.sums[root]; sums.runs_and_cells != 0) {
    const Code code = palette[sums.byte()];
    patch_of_label_[root] = code == no_data ? no_patch : static_cast<uint32_t>(summary.open.size());
    if (code != no_data) summary.open.push_back(patch_of(root, code, summary.rect));
    sums.runs_and_cells = 0;
  }
  return patch_of_label_[root];
}

// A batch has no columns for cores, so each patch that has one goes through the summary.
void Labeler::add_cores(const Cells& cells, const Frame& frame, Summary& summary) {
  const Rect& tile = summary.rect;
  Summary cores = find_cores(cells, tile, frame);
  summary.open.reserve(summary.open.size() + cores.open.size());
  // In a loop of their own, the searches and their cache misses overlap.
  std::vector<uint32_t> runs(cores.open.size());
  for (size_t i = 0; i < runs.size(); ++i) {
    runs[i] = scan_.run_at(cores.open[i].first, tile);
    __builtin_prefetch(&scan_.sums[root_of_label_[scan_.run_label[runs[i]]]]);
  }
  for (size_t i = 0; const Patch& core : cores.open) {
    const uint32_t number = open_patch_of_run(runs[i++], cells.palette, summary);
    summary.open[number].core_size += core.size();
    summary.open[number].cores += 1;
  }
  summary.cores.push_back(std::move(cores));
}

// To save a branch, a label without sums is written to the columns too, and then written over.
void Labeler::hand_over_the_rest(const Palette& palette, const Rect& tile,
                                 const BatchSink& enclosed) {
  for (auto& column : columns_) make_room(column, scan_.labels);
  for (auto& column : ground_columns_) make_room(column, on_ground_ ? scan_.labels : 0);
  auto& [first, cells, half_faces, half_upright_faces] = columns_;
  auto& [area, length] = ground_columns_;
  for (const uint8_t byte : bytes_seen_) next_slot_[byte] = first_slot_[byte];
  for (uint32_t label = 0, labels = scan_.labels; label < labels; ++label) {
    const LabelSums sums = scan_.sums[label];
    const uint32_t slot = next_slot_[sums.byte()];
    next_slot_[sums.byte()] = slot + (sums.runs_and_cells != 0 ? 1 : 0);
    first[slot] = sums.first();
    cells[slot] = sums.cells();
    half_faces[slot] = sums.half_faces();
    half_upright_faces[slot] = sums.runs();
    if (!on_ground_) continue;
    area[slot] = scan_.true_sizes[label].area;
    length[slot] = scan_.true_sizes[label].length;
  }
  for (const uint8_t byte : bytes_seen_) {
    const uint32_t at = first_slot_[byte];
    if (palette[byte] == no_data || next_slot_[byte] == at) continue;
    enclosed({palette[byte], place_of(tile.col, tile.row), next_slot_[byte] - at, &first[at],
              &cells[at], &half_faces[at], &half_upright_faces[at],
              on_ground_ ? &area[at] : nullptr, on_ground_ ? &length[at] : nullptr});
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
      if (!on_ground_) continue;
      if (const uint64_t length = std::exchange(scan_.true_lengths[a * 256 + b], 0)) {
        findings.add_edge(palette[a], palette[b], 0, false, length);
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
