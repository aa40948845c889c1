// Refuses a member of a computed VRT whose classes GDAL would clamp, hide or make up.
//
// That does harm only if the member holds such a value, so a member that could is read once to see.
#pragma once

#include "raster/vrt/vrt_band.h"

namespace patchcensus {

// The values that pass unchanged from a member into a VRT.
struct Conversion {
  double least = 0;  // As the narrowest type on the way holds them.
  double greatest = 0;
  std::optional<double> nodata;   // Of the VRT.
  std::optional<double> hides;    // Another member's no-data value.
  std::optional<double> changes;  // A warp's no-data value, if it moves a class off that.
  bool keeps_values = true;       // Or else the VRT computes others, and nothing more is known.
  bool exposes_nodata = false;    // The VRT's pixel function would make a class of no-data.
  bool spills_masked = false;     // Its masked cells would replace valid ones of a lower member.
  bool drops_mask = false;        // The VRT knows nothing of a mask that the member may have.
  bool drops_nodata = false;      // Nor of a no-data value, and it marks no gap at all.
  bool covers_another = false;    // GDAL paints it over part of a lower member.
  std::vector<double> left_out;   // By this VRT or one above it, once GDAL has painted them.
  std::string warp;               // The name of the VRT, if it is a warp and the map itself.
};

// `vrt` describes `band`.
[[nodiscard]] Conversion conversion_of(const VrtMember& member, const VrtBand& vrt,
                                       GDALRasterBandH band);

// For a member that has no data in some cell, beneath a pixel function that `exposes_nodata`.
[[nodiscard]] Error exposed_nodata(const VrtMember& member);

// The part of check_values() that asks about a dropped mask or no-data value. `band` is the
// member's.
[[nodiscard]] Result<> check_gaps_stay_out(const VrtMember& member, const Conversion& into,
                                           GDALRasterBandH band);

[[nodiscard]] Result<> check_values(const VrtMember& member, const Conversion& into,
                                    GDALDatasetH dataset);

}  // namespace patchcensus
