// What the analyses share that look at a window of cells around each cell.
//
// A moving window sees past the job's own window, and across the antimeridian. Cells off the map
// are no-data to it. So the answer for a part of a map is that part of the answer for the whole.
#pragma once

#include "analyses/analysis.h"

namespace patchcensus {

// A tile's surroundings then take 9 MB, and a window's sums of true areas fit in 64 bits.
inline constexpr int64_t max_window_side = 2001;

[[nodiscard]] Option side_option(bool is_required);

// These, and the census's options that choose classes and a part of the map.
[[nodiscard]] std::vector<Option> with_common_options(std::vector<Option> own);

[[nodiscard]] Result<> check_window_side(int64_t side, const MapInfo& map);

// Sets `cells` to `tile` and all that lies within `reach` of it, with the reclass applied to the
// palette.
[[nodiscard]] Result<> read_surroundings(const Inputs& inputs, const Rect& tile, int64_t reach,
                                         Cells& cells);

// Replaces each cell's byte by `byte_of` its code. The palette then no longer applies.
void replace_bytes(Cells& cells, const std::function<uint8_t(Code)>& byte_of);

// As Patch::size counts it: 1, or the true area on a longitude/latitude map.
[[nodiscard]] inline uint64_t cell_size_in(const MapInfo& map, int64_t row) {
  return map.ground ? map.ground->area(row) : 1;
}

// A rectangle's surroundings for `verify`, by other code: whole rows of the map, and a look-up for
// each cell.
class PlainRows {
 public:
  [[nodiscard]] static Result<PlainRows> around(const Inputs& inputs, const Rect& rect,
                                                int64_t reach);

  // After the reclass. Requires: the cell lies within that reach of that rectangle.
  [[nodiscard]] Code code_at(int64_t col, int64_t row) const {
    const Rect& rect = cells_.rect();
    if (wraps_) col = (col + rect.cols) % rect.cols;
    return rect.contains({col, row, 1, 1}) ? cells_.code_at(col, row) : no_data;
  }

 private:
  Cells cells_;
  bool wraps_ = false;
};

}  // namespace patchcensus
