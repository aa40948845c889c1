#include "raster/crs/same_crs.h"

#include "raster/crs/georeference.h"
#include "raster/sandboxed/crs_questions.h"
#include "sandbox/sandbox.h"

namespace patchcensus {

namespace {

// A raster's x is east whatever order its CRS has, and Esri's wording, which many formats use, has
// none. Null if the axes point elsewhere, since that wording would lose their directions too.
Crs without_order_of_axes(OGRSpatialReferenceH crs) {
  for (const int axis : {0, 1}) {
    OGRAxisOrientation direction = OAO_Other;
    GDAL(OSRGetAxis)(crs, nullptr, axis, &direction);
    if (direction != OAO_East && direction != OAO_North) return nullptr;
  }
  const char* const how[] = {"FORMAT=WKT1_ESRI", nullptr};
  char* wkt = nullptr;
  GDAL(OSRExportToWktEx)(crs, &wkt, how);
  const std::string text = text_of(wkt);
  GDAL(VSIFree)(wkt);
  return text.empty() ? nullptr : crs_from(text);
}

}  // namespace

Result<bool> is_same_crs(const std::string& first_wkt, const std::string& second_wkt) {
  if (first_wkt == second_wkt) return true;
  if (uses_sandboxes()) {
    TRY_ASSIGN(const std::string answer,
               ask_about_crs(Operation::is_same_crs, first_wkt, second_wkt));
    return !answer.empty();
  }
  TRY(load_gdal());
  const ErrorTrap trap;
  const Crs first = crs_from(first_wkt);
  const Crs second = crs_from(second_wkt);
  if (!first || !second) return false;
  if (GDAL(OSRIsSame)(first.get(), second.get()) != 0) return true;
  const Crs one = without_order_of_axes(first.get());
  const Crs other = without_order_of_axes(second.get());
  return one && other && GDAL(OSRIsSame)(one.get(), other.get()) != 0;
}

}  // namespace patchcensus
