// The files beneath a VRT. GDAL has placed those by its own rules, so where ours differ for a file
// that is named directly, the VRT is refused or gets a warning.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "raster/read_checks.h"
#include "raster/vrt/vrt_band.h"
#include "raster/vrt/vrt_xml.h"

namespace patchcensus {

// A mosaic may have thousands of GeoTIFFs, so they are not opened in advance: a local one is known
// by its first bytes, and any other by its name. False in an archive, whose checksums must be
// compared.
[[nodiscard]] bool is_plain_geotiff(const std::string& path);

// The others that the VRT itself names.
[[nodiscard]] std::set<std::string> sources_but_geotiffs(GDALDatasetH dataset, const Xml& vrt);

// Of those at any depth, and of the band's own file, which need not be a VRT. Sets up `checks`.
[[nodiscard]] Result<> check_sources(GDALRasterBandH band, ReadChecks& checks,
                                     std::vector<std::string>& warnings);

// Of a member that is a VRT itself. For any other, `vrt` is empty.
struct InnerVrt {
  Dataset dataset;
  GDALRasterBandH band = nullptr;
  std::optional<VrtBand> vrt;
};

// The member's own VRT lies beneath `depth` others.
[[nodiscard]] Result<InnerVrt> open_inner_vrt(const VrtMember& member, int depth);

// Fails if the member is not the file that its VRT takes it for, or if its coordinates are in a
// unit of which the VRT knows nothing. Warns if its compression has changed its values.
[[nodiscard]] Result<> check_header(const VrtMember& member, GDALDatasetH dataset);

}  // namespace patchcensus
