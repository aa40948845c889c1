#include "analyses/moving_window.h"

#include "grid/margin.h"

namespace patchcensus {

Option side_option(bool is_required) {
  return {.name = "side",
          .type = whole_number(3, max_window_side),
          .help = "The side of the square moving window, as an odd number of cells.",
          .is_required = is_required};
}

std::vector<Option> with_common_options(std::vector<Option> own) {
  Option window = census_option("window");
  window.help = "The part of the map to answer for. Moving windows still see beyond it.";
  own.insert(own.end(),
             {census_option("reclass"), census_option("group"), census_option("legend"),
              census_option("burn"), census_option("edits"), census_option("mask"),
              census_option("mmu"), census_option("mmu_fill"), window, census_option("bbox"),
              census_option("map_units"), census_option("no_reuse")});
  return own;
}

Result<> check_window_side(int64_t side, const MapInfo& map) {
  if (side % 2 == 0) {
    return fail(Problem::bad_input,
                "A moving window with a side of {} has no middle cell; choose {} or {}.", side,
                side - 1, side + 1);
  }
  const int64_t most = map.wraps ? std::min(max_window_side, map.shape.cols) : max_window_side;
  if (side <= most) return {};
  return fail(Problem::bad_input,
              "The moving window is {} cells wide, and on this map it may be {} at most; choose a "
              "smaller one.",
              side, most);
}

Result<> read_surroundings(const Inputs& inputs, const Rect& tile, int64_t reach, Cells& cells) {
  const MapInfo& map = inputs.map->info();
  const Frame whole{.bounds = map.rect(), .wraps = map.wraps, .measured_margin = reach};
  const Rect near = grown(tile, reach);
  TRY(read_with_margin(*inputs.map, tile, whole, cells));
  if (cells.rect() != near) {
    TRY_ASSIGN(const uint8_t blank, byte_for_no_data(cells, inputs.job.reclass));
    const Cells on_the_map = cells;
    const Rect& part = on_the_map.rect();
    cells.reset(near);
    cells.fill(near, blank);
    cells.palette[blank] = no_data;
    for (int64_t row = part.row; row < part.end_row(); ++row) {
      std::copy_n(on_the_map.at(part.col, row), part.cols, cells.at(part.col, row));
    }
  }
  for (Code& code : cells.palette) code = reclassed(inputs.job.reclass, code);
  return {};
}

void replace_bytes(Cells& cells, const std::function<uint8_t(Code)>& byte_of) {
  std::array<uint8_t, 256> table{};
  std::ranges::transform(cells.palette, table.begin(), byte_of);
  for (uint8_t& byte : std::span(cells.data(), cells.rect().cell_count())) byte = table[byte];
}

Result<PlainRows> PlainRows::around(const Inputs& inputs, const Rect& rect, int64_t reach) {
  const MapInfo& map = inputs.map->info();
  Rect near = grown(rect, reach);
  if (map.wraps) near = {0, near.row, map.shape.cols, near.rows};
  PlainRows rows;
  rows.wraps_ = map.wraps;
  TRY(inputs.map->read(intersect(near, map.rect()), rows.cells_));
  for (Code& code : rows.cells_.palette) code = reclassed(inputs.job.reclass, code);
  return rows;
}

}  // namespace patchcensus
