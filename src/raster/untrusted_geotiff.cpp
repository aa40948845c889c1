#include "raster/untrusted_geotiff.h"

#include <tiffio.h>

#include "raster/crs/crs_text.h"

namespace patchcensus {
namespace {

// A GeoTIFF's citations may hold WKT, which GDAL hands to PROJ when it is first asked for the CRS.
// We check the text as libtiff parsed it, because a file can store the same text in several ways.
bool cites_a_file(GDALDatasetH dataset) {
  constexpr uint32_t geo_ascii_params_tag = 34737;
  auto* tiff = static_cast<TIFF*>(GDAL(GDALGetInternalHandle)(dataset, nullptr));
  const char* citations = nullptr;
  return GDAL(TIFFGetField)(tiff, geo_ascii_params_tag, &citations) != 0 && citations != nullptr &&
         crs_names_a_file(citations);
}

// GDAL keeps the result. If it parsed the CRS later, it might first fetch the tags again, and the
// server could then send other text than we checked.
void parse_crs_now(GDALDatasetH dataset) {
  const ErrorTrap ignored;  // A map whose CRS cannot be understood is read without one.
  GDAL(GDALGetSpatialRef)(dataset);
}

}  // namespace

Dataset open_untrusted_geotiff(const std::string& path) {
  const std::string name = path.substr(path.rfind('/') + 1);
  const char* const drivers[] = {"GTiff", nullptr};
  const char* const siblings[] = {name.c_str(), nullptr};
  Dataset dataset(GDAL(GDALOpenEx)(path.c_str(), GDAL_OF_RASTER | GDAL_OF_VERBOSE_ERROR, drivers,
                                   nullptr, siblings));
  if (!dataset) return nullptr;

  if (cites_a_file(dataset.get())) {
    GDAL(CPLError)(CE_Failure, CPLE_OpenFailed, "its CRS names a file");
    return nullptr;
  }
  parse_crs_now(dataset.get());
  // A GeoTIFF can name any file or URL as its overviews, and GDAL opens that to look for a mask.
  if (GDAL(GDALGetMetadataItem)(dataset.get(), "OVERVIEW_FILE", "OVERVIEWS") != nullptr) {
    GDAL(CPLError)(CE_Failure, CPLE_OpenFailed, "it names another file as its overviews");
    return nullptr;
  }
  return dataset;
}

}  // namespace patchcensus
