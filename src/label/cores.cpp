#include "label/cores.h"

#include <algorithm>
#include <optional>

#include "label/weigh.h"

namespace patchcensus {
namespace {

// Requires: `out` is none of the three rows.
void erode_row(const uint8_t* above, const uint8_t* row, const uint8_t* below, int64_t cols,
               uint8_t blank, uint8_t* __restrict out) {
  for (int64_t x = 1; x < cols - 1; ++x) {
    const uint8_t byte = row[x];
    const auto unlike = static_cast<uint8_t>((byte ^ row[x - 1]) | (byte ^ row[x + 1]) |
                                             (byte ^ above[x]) | (byte ^ below[x]));
    out[x] = unlike == 0 ? byte : blank;
  }
  out[0] = out[cols - 1] = blank;
}

// In place, so it keeps a copy of the two rows that it has overwritten but still needs.
void erode_once(Cells& cells, uint8_t blank) {
  const int64_t cols = cells.rect().cols;
  uint8_t* const first = cells.data();
  uint8_t* const last = first + (cells.rect().rows - 1) * cols;
  std::vector<uint8_t> above(first, first + cols);
  std::vector<uint8_t> here(cols);
  for (uint8_t* row = first + cols; row < last; row += cols) {
    std::copy_n(row, cols, here.data());
    erode_row(above.data(), here.data(), row + cols, cols, blank, row);
    above.swap(here);
  }
  std::fill_n(first, cols, blank);
  std::fill_n(last, cols, blank);
}

}  // namespace

Result<> erode(const Cells& cells, int64_t depth, Cells& cores) {
  TRY_ASSIGN(const uint8_t blank, byte_for_no_data(cells));
  cores.reset(cells.rect());
  std::copy_n(cells.data(), cells.rect().cell_count(), cores.data());
  cores.palette = cells.palette;
  cores.palette[blank] = no_data;
  for (int64_t step = 0; step < depth; ++step) erode_once(cores, blank);
  return {};
}

Summary CoreLabeler::label_tile(const Cells& cells, const Cells& cores, const Rect& tile,
                                const Frame& frame, Findings& findings) {
  Findings unwanted;
  Summary summary = of_patches_.find_patches(cells, tile, frame.rule, findings);
  Summary layer = of_cores_.find_patches(cores, tile, frame.rule, unwanted);
  if (frame.ground != nullptr) {
    weigh_patches(of_patches_, cells, *frame.ground, summary, findings);
    weigh_patches(of_cores_, cores, *frame.ground, layer, unwanted);
  }
  for (const Patch& core : layer.open) {
    Patch& patch = summary.open[patch_at(core.first, tile)];
    patch.core_size += core.size();
    patch.cores += 1;
  }
  summary.cores.push_back(std::move(layer));
  drop_outer_rims(summary, frame, findings);
  close_enclosed_patches(summary, findings);
  return summary;
}

uint32_t CoreLabeler::patch_at(Place place, const Rect& tile) const {
  const Scan& scan = of_patches_.scan();
  const uint16_t* const cols = scan.run_col.data();
  const int64_t y = row_of(place) - tile.row;
  const uint16_t* const next = std::upper_bound(
      cols + scan.first_run[y], cols + scan.first_run[y + 1], col_of(place) - tile.col);
  return of_patches_.patch_of_run(next - cols - 1);
}

}  // namespace patchcensus
