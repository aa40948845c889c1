#include "merge/summary_bytes.h"

namespace patchcensus {
namespace {

constexpr std::array further_sums{&Patch::ground_area, &Patch::ground_length, &Patch::core_size};

void write_layer(Writer& out, const Summary& summary) {
  out.number(summary.open.size());
  for (const Patch& patch : summary.open) write(out, patch, summary.rect);
  for (const Rim& rim : summary.rims) {
    out.number(rim.size());
    for (const RimRun& run : rim) {
      out.number(run.length_cells);
      out.number(static_cast<uint32_t>(run.patch + 1));
    }
  }
}

Summary read_layer(Reader& in, const Rect& rect, const Rect& bounds) {
  Summary summary{.rect = rect};
  summary.open.resize(in.count());
  for (Patch& patch : summary.open) patch = read_patch(in, rect);
  for (const Side side : all_sides) {
    summary.rims[side].resize(in.count());
    int64_t length = 0;
    for (RimRun& run : summary.rims[side]) {
      run.length_cells = static_cast<uint32_t>(in.number_up_to(max_side_cells));
      run.patch = static_cast<uint32_t>(in.number_up_to(summary.open.size()) - 1);
      in.require(run.length_cells > 0);
      length += run.length_cells;
    }
    in.require(length == (is_seam(side, rect, bounds) ? length_of(side, rect) : 0));
  }
  return summary;
}

}  // namespace

void write(Writer& out, const Rect& rect) {
  for (const int64_t value : {rect.col, rect.row, rect.cols, rect.rows}) out.number(value);
}

Rect read_rect(Reader& in) {
  Rect rect;
  for (int64_t* value : {&rect.col, &rect.row, &rect.cols, &rect.rows}) {
    *value = static_cast<int64_t>(in.number_up_to(max_side_cells));
  }
  in.require(rect.end_col() <= max_side_cells && rect.end_row() <= max_side_cells);
  return rect;
}

void write(Writer& out, const Patch& patch, const Rect& within) {
  write_code(out, patch.code);
  out.number(row_of(patch.first) - within.row);
  out.number(col_of(patch.first) - within.col);
  out.number(patch.area_cells);
  // A zero, where half the upright faces would be, announces sums that a plain census lacks.
  if (patch.ground_area != 0 || patch.cores != 0) {
    out.number(0);
    for (const auto sum : further_sums) out.wide_number(patch.*sum);
    out.number(patch.cores);
  }
  out.number(patch.upright_faces / 2);
  out.number((patch.perimeter_faces - patch.upright_faces) / 2);
}

Patch read_patch(Reader& in, const Rect& within) {
  Patch patch;
  patch.code = read_code(in);
  in.require(patch.code != no_data);
  const auto row = static_cast<int64_t>(in.number_up_to(within.rows - 1));
  const auto col = static_cast<int64_t>(in.number_up_to(within.cols - 1));
  patch.first = place_of(within.col + col, within.row + row);
  patch.area_cells = in.number_up_to(within.cell_count());
  patch.upright_faces = 2 * in.number_up_to(patch.area_cells);
  if (patch.upright_faces == 0) {
    for (const auto sum : further_sums) patch.*sum = in.wide_number();
    patch.cores = in.number_up_to(INT64_MAX);
    in.require(patch.core_size <= patch.size());
    patch.upright_faces = 2 * in.number_up_to(patch.area_cells);
  }
  patch.perimeter_faces = patch.upright_faces + 2 * in.number_up_to(patch.area_cells);
  in.require(patch.upright_faces > 0 && patch.perimeter_faces > patch.upright_faces);
  return patch;
}

void write(Writer& out, const Summary& summary) {
  write(out, summary.rect);
  write_layer(out, summary);
  out.number(summary.cores.size());
  for (const Summary& layer : summary.cores) write_layer(out, layer);
}

Summary read_summary(Reader& in, const Rect& bounds) {
  const Rect rect = read_rect(in);
  if (!in.require(!rect.empty() && bounds.contains(rect))) return {.rect = rect};
  Summary summary = read_layer(in, rect, bounds);
  if (in.number_up_to(1) == 1) summary.cores.push_back(read_layer(in, rect, bounds));
  return summary;
}

}  // namespace patchcensus
