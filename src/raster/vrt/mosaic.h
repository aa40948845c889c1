// The members of a VRT mosaic, and so its gaps.
//
// GDAL reads a gap as the no-data value or, if there is none, as zeros that look like a class.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "grid/rect.h"
#include "raster/gdal.h"

namespace patchcensus {

// Of VRTs within VRTs, so that one that names itself comes to an end.
inline constexpr int deepest_nesting = 4;

// What GDAL does to the values of a member on their way into a VRT's band.
struct Conversion {
  GDALDataType type = GDT_Unknown;  // Of that band. Unknown if the VRT computes other values.
  bool is_signed = false;
  GDALDataType working_type = GDT_Unknown;  // If a warp holds the values in another type meanwhile.
  bool avoids_nodata = false;    // Warps of some types move a value off `nodata`, to the next one.
  std::optional<double> nodata;  // Of that band.
  std::optional<double> hidden;  // The value that the VRT takes for the member's no-data.
  bool uses_mask = false;
  bool has_foreign_nodata = false;  // `nodata` was taken over from another member.
  Rect cells;                       // Those of the member that are used.
};

struct MosaicMember {
  Rect rect;  // Where it lies in the mosaic.
  std::string path;
  int band = 1;
  bool opaque = true;        // Or else what lies beneath shows through its no-data or masked cells.
  bool hides_zeros = false;  // Whether 0 is that no-data value.

  // The cells that it must have, or GDAL makes up zeros. Empty if the mosaic marks its gaps.
  Rect needed;

  Conversion conversion;

  // Whether the VRT says in what unit its coordinates are, apart from its CRS.
  bool has_stated_unit = false;
  std::optional<double> crs_unit_m;  // Of the VRT's CRS, unless the VRT is a warp.

  // Its columns, rows and type of cells when the VRT was built. Empty if the VRT does not say.
  std::string built_from;

  // Whether the mosaic shows the member's values unchanged, cell for cell. If so, adding these
  // shifts to a place in the mosaic gives the place in the member.
  bool verbatim = false;
  int64_t col_shift = 0;
  int64_t row_shift = 0;

  // If it is verbatim, opaque and a mosaic itself: its members, in its own cells.
  std::vector<MosaicMember> inner;
};

// The members of a band, or nothing if it is no mosaic.
using MaybeMosaic = std::optional<std::vector<MosaicMember>>;

// What gdalwarp writes as a VRT.
struct Warp {
  MosaicMember source;      // It has no place and is never verbatim.
  bool marks_gaps = false;  // With a no-data value or an alpha band.
};

// What a rectangle of a mosaic is made of.
struct MosaicView {
  Rect rect;
  std::vector<const MosaicMember*> members;
  std::vector<Rect> gaps;  // They do not overlap.
};

// Nothing unless `band` belongs to a VRT that is put together from members. Opens only those
// that are VRTs too.
[[nodiscard]] MaybeMosaic read_mosaic(GDALRasterBandH band);

[[nodiscard]] std::optional<Warp> read_warp(GDALRasterBandH band);

// Whether the file at `path` is opened to see if it is a VRT.
[[nodiscard]] bool may_be_vrt(const std::string& path);

// Null unless the member may be a VRT and has its band. If it cannot be opened, reading it will say
// why.
[[nodiscard]] Dataset open_if_vrt(const MosaicMember& member);

// Fails unless the member's dataset has the cells that are needed of it. Requires: some are.
[[nodiscard]] Result<> check_size(const MosaicMember& member, GDALDatasetH dataset);

// Fails if the VRT was built from a file of another size or type. GDAL would crop or clamp this
// one.
[[nodiscard]] Result<> check_is_as_built(const MosaicMember& member, GDALDatasetH dataset);

[[nodiscard]] MosaicView view_of(const Rect& rect, const std::vector<MosaicMember>& members);

// Of the inner members of `member`, where `rect` shows them, and in its own cells.
[[nodiscard]] MosaicView view_within(const Rect& rect, const MosaicMember& member);

}  // namespace patchcensus
