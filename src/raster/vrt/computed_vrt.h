// Decides whether the cells that GDAL computes for a VRT (vrt_band.h) can be counted as they are.
//
// - Where no member covers a cell, GDAL makes up a zero. So the VRT and each mosaic beneath it
//   must have a no-data value or a mask, and must pass on the gaps of those beneath it.
// - A pixel function must make no class of no-data, and a resampling none of two other classes.
// - GDAL gives a member every cell that it touches. So some member must cover the middle of each.
// - GDAL must not clamp or hide a member's classes (member_values.h).
#pragma once

#include "raster/read_checks.h"
#include "raster/vrt/vrt_band.h"

namespace patchcensus {

// `vrt` describes `band`, and lies beneath `depth` others. What need not be checked before its
// cells are read is left to `checks`.
[[nodiscard]] Result<> check_computed_vrt(GDALRasterBandH band, const VrtBand& vrt,
                                          ReadChecks& checks, int depth = 0);

// Whether it, or a VRT beneath it, shows other cells than its files hold. A mask only hides some.
[[nodiscard]] bool has_computed_cells(const VrtBand& vrt, int depth = 0);

// For a member without that no-data value, which its VRT has taken from another member.
[[nodiscard]] Error hidden_class(const VrtMember& member, double value);

// The cells that GDAL fills because a member touches them, though no member covers their middle.
// Whoever reads the VRT must leave them out.
[[nodiscard]] std::vector<Rect> made_up_cells(const VrtBand& vrt, const Rect& map);

}  // namespace patchcensus
