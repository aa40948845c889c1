#include "merge/summary_bytes.h"

#include <algorithm>
#include <span>

#include "base/check.h"
#include "merge/squeezed.h"

namespace patchcensus {
namespace {

constexpr std::array further_sums{&Patch::ground_area, &Patch::ground_length, &Patch::core_size};

// Where each field of a patch goes: all to one stream, or each to its own.
template <class Stream>
struct PatchStreams {
  Stream &codes, &rows, &cols, &cells, &upright, &level;
};

// The first cell is told by its distance from `near`.
void write_patch(const PatchStreams<Writer>& out, const Patch& patch, Place near) {
  write_code(out.codes, patch.code);
  out.rows.signed_number(row_of(patch.first) - row_of(near));
  out.cols.signed_number(col_of(patch.first) - col_of(near));
  out.cells.number(patch.area_cells);
  // A zero, where half the upright faces would be, announces sums that a plain census lacks. A
  // belt round the Earth has no upright faces, so it needs them to say that.
  if (patch.ground_area != 0 || patch.cores != 0 || patch.upright_faces == 0) {
    out.upright.number(0);
    for (const auto sum : further_sums) out.upright.wide_number(patch.*sum);
    out.upright.number(patch.cores);
  }
  out.upright.number(patch.upright_faces / 2);
  out.level.number((patch.perimeter_faces - patch.upright_faces) / 2);
}

int64_t read_coordinate(Reader& in, int64_t near, int64_t begin, int64_t end) {
  const int64_t step = in.signed_number();
  return in.require(step >= begin - near && step < end - near) ? near + step : begin;
}

Patch read_patch(const PatchStreams<Reader>& in, const Rect& within, Place near) {
  Patch patch;
  patch.code = read_code(in.codes);
  in.codes.require(patch.code != no_data);
  const int64_t row = read_coordinate(in.rows, row_of(near), within.row, within.end_row());
  const int64_t col = read_coordinate(in.cols, col_of(near), within.col, within.end_col());
  patch.first = place_of(col, row);
  patch.area_cells = in.cells.number_up_to(within.cell_count());
  patch.upright_faces = 2 * in.upright.number_up_to(patch.area_cells);
  if (patch.upright_faces == 0) {
    for (const auto sum : further_sums) patch.*sum = in.upright.wide_number();
    patch.cores = in.upright.number_up_to(INT64_MAX);
    in.upright.require(patch.core_size <= patch.size());
    patch.upright_faces = 2 * in.upright.number_up_to(patch.area_cells);
  }
  patch.perimeter_faces = patch.upright_faces + 2 * in.level.number_up_to(patch.area_cells);
  in.level.require(patch.perimeter_faces > patch.upright_faces);
  return patch;
}

// The columns of a layer: the runs' lengths, the runs' patches, and the six of PatchStreams.
constexpr size_t column_count = 8;

template <class Stream>
PatchStreams<Stream> patch_streams(std::span<Stream> columns) {
  return {columns[2], columns[3], columns[4], columns[5], columns[6], columns[7]};
}

Place cell_on(Side side, const Rect& rect, int64_t along) {
  if (is_upright(side)) {
    return place_of(side == west ? rect.col : rect.end_col() - 1, rect.row + along);
  }
  return place_of(rect.col + along, side == north ? rect.row : rect.end_row() - 1);
}

// A run tells its patch by one of these, or else by how far back it was new.
constexpr uint64_t no_data_run = 0;
constexpr uint64_t new_patch = 1;

// Most patches on a rim are small and met once, so each is written where its first run is.
void write_layer(Writer& out, const Summary& summary) {
  std::array<Writer, column_count> columns;
  const auto streams = patch_streams<Writer>(columns);
  uint32_t met = 0;
  for (const Side side : all_sides) {
    int64_t along = 0;
    for (const RimRun& run : summary.rims[side]) {
      columns[0].number(run.length_cells);
      columns[1].number(run.patch == no_patch ? no_data_run : new_patch + met - run.patch);
      if (run.patch != no_patch && run.patch >= met) {
        CHECK(run.patch == met, "open patches are not in the order in which the rims meet them");
        write_patch(streams, summary.open[met++], cell_on(side, summary.rect, along));
      }
      along += run.length_cells;
    }
  }
  CHECK(met == summary.open.size(), "an open patch is on no rim");
  for (Writer& column : columns) write_squeezed(out, column.take());
}

Summary read_layer(Reader& in, const Rect& rect, const Frame& frame) {
  std::array<std::string, column_count> bytes;
  std::vector<Reader> columns;
  columns.reserve(column_count);
  for (std::string& column : bytes) columns.emplace_back(column = read_squeezed(in));
  const auto streams = patch_streams<Reader>(columns);
  Summary summary{.rect = rect};
  summary.open.reserve(bytes[2].size() / 2);
  for (const Side side : all_sides) {
    const int64_t length = is_seam(side, rect, frame) ? length_of(side, rect) : 0;
    for (int64_t along = 0; along < length && columns[0].ok();) {
      RimRun run{static_cast<uint32_t>(columns[0].number_up_to(length - along))};
      columns[0].require(run.length_cells > 0);
      const size_t met = summary.open.size();
      const uint64_t told = columns[1].number_up_to(new_patch + met);
      if (told != no_data_run) run.patch = static_cast<uint32_t>(new_patch + met - told);
      if (told == new_patch) {
        summary.open.push_back(read_patch(streams, rect, cell_on(side, rect, along)));
      }
      summary.rims[side].push_back(run);
      along += run.length_cells;
    }
  }
  in.require(std::ranges::all_of(columns, &Reader::finished));
  return summary;
}

}  // namespace

void write(Writer& out, const Patch& patch, const Rect& within) {
  write_patch({out, out, out, out, out, out}, patch, place_of(within.col, within.row));
}

Patch read_patch(Reader& in, const Rect& within) {
  return read_patch({in, in, in, in, in, in}, within, place_of(within.col, within.row));
}

void write(Writer& out, const Summary& summary) {
  write(out, summary.rect);
  write_layer(out, summary);
  out.number(summary.cores.size());
  for (const Summary& layer : summary.cores) write_layer(out, layer);
}

Summary read_summary(Reader& in, const Frame& frame) {
  const Rect rect = read_rect(in);
  if (!in.require(!rect.empty() && frame.bounds.contains(rect))) return {.rect = rect};
  Summary summary = read_layer(in, rect, frame);
  if (in.number_up_to(1) == 1) summary.cores.push_back(read_layer(in, rect, frame));
  return summary;
}

}  // namespace patchcensus
