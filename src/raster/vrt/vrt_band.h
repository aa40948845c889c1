// What a band of a VRT is made of, and who puts it together: we or GDAL, never both.
//
// A band that only places files, cell for cell, is a *list of tiles*. We read each tile ourselves
// (tile_list.h). Any other band is *computed*: it warps, resamples, rescales, applies a function or
// has a mask. Its cells are those that GDAL shows (computed_vrt.h).
#pragma once

#include <array>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "grid/rect.h"
#include "raster/gdal.h"

namespace patchcensus {

// A part of a member along x or y, and where it goes in the VRT. Both are in cells.
struct MemberSpan {
  double from = 0;
  double from_size = 0;
  double to = 0;
  double to_size = 0;

  [[nodiscard]] double to_end() const { return to + to_size; }

  // Where the member's first cell lies in the VRT, even if that is not shown.
  [[nodiscard]] double origin() const { return to - from * to_size / from_size; }
};

struct VrtMember {
  std::string path;
  int band = 1;
  std::array<MemberSpan, 2> spans;  // Along x and y.
  bool has_place = false;           // Or else the spans cover the whole VRT.
  std::optional<double> hidden;     // What lies beneath shows through the cells of this value.
  bool uses_mask = false;           // And through those that the member's mask hides.
  bool changes_values = false;      // By a scale, a lookup table or a filter.
  bool only_multiplies = false;     // By a scale without an offset, so that 0 stays 0.
  bool mixes_cells = false;         // By a resampling such as the bilinear one.

  // gdal_translate made the VRT. That takes over a mask band unless it is told not to, whereas
  // gdalbuildvrt may lose one.
  bool may_unmask = false;

  // Its columns, rows and type of cells when the VRT was built. Empty if the VRT does not say.
  std::string built_from;
  Shape built_shape;

  // The member's cells that the VRT draws on, which may reach beyond it. Nothing if that is not
  // known, as for a warp to another CRS.
  std::optional<Rect> used;

  // Whether the VRT says in what unit its coordinates are, apart from its CRS.
  bool has_stated_unit = false;
  std::optional<double> crs_unit_m;  // Of the VRT's CRS, unless the VRT is a warp.

  // Whether its cells differ in size from the VRT's by more than a rounding, which is a thousandth.
  [[nodiscard]] bool is_resampled() const;
};

enum class VrtKind : uint8_t { tile_list, computed, warped };

struct VrtBand {
  VrtKind kind = VrtKind::tile_list;
  std::string name;                // For messages.
  std::vector<VrtMember> members;  // From the lowest to the uppermost.
  std::optional<double> nodata;
  bool marks_gaps = false;  // With a no-data value that a cell can hold, or a mask.
  bool has_function = false;

  // gdalbuildvrt gives the band the no-data value of the first member that has one. It may be a
  // class of the others.
  bool has_nodata_of_a_member = false;

  // Of a warp. It holds the values in this type, and may move a value off `nodata` to the next.
  GDALDataType working_type = GDT_Unknown;
  bool avoids_nodata = false;
};

// Nothing unless `band` belongs to a VRT, nor if it is a raw file's. Opens no member. Fails for a
// kind of member that this version of GDAL leaves out.
[[nodiscard]] Result<std::optional<VrtBand>> read_vrt_band(GDALRasterBandH band);

// As opposed to an alpha band, which gdal_translate drops unasked.
[[nodiscard]] bool has_mask_band(GDALRasterBandH band);

// NaN is the same as NaN, and an absent value is not the same as another.
[[nodiscard]] bool is_same_value(std::optional<double> one, std::optional<double> other);

[[nodiscard]] std::string describe_member(GDALRasterBandH band);  // As in `built_from`.

}  // namespace patchcensus
