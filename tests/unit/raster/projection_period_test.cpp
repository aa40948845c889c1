#include "grid/projection_period.h"

#include <gtest/gtest.h>

#include "raster/crs/crs_pair.h"
#include "raster/crs/georeference.h"
#include "raster/gdal.h"

namespace patchcensus {
namespace {

TEST(ProjectionPeriod, IsWhatProjMeasures) {
  ASSERT_TRUE(load_gdal());
  for (const char* name :
       {"EPSG:3857", "EPSG:3857+5773", "EPSG:3395", "EPSG:3002", "EPSG:3994", "EPSG:6933",
        "EPSG:3410", "EPSG:4087", "ESRI:54003", "ESRI:54016", "ESRI:54017", "ESRI:54079",
        "ESRI:54080", "+proj=eqc +lat_ts=30 +units=km +ellps=intl +towgs84=1,2,3",
        "+proj=merc +ellps=WGS84 +R_A", "+proj=cc +datum=WGS84", "EPSG:3035", "ESRI:54009"}) {
    const Crs crs(GDAL(OSRNewSpatialReference)(nullptr));
    ASSERT_EQ(GDAL(OSRSetFromUserInput)(crs.get(), name), OGRERR_NONE) << name;
    GDAL(OSRSetAxisMappingStrategy)(crs.get(), OAMS_TRADITIONAL_GIS_ORDER);
    const double measured = plane_of(crs.get()).period;
    EXPECT_NEAR(period_in_wkt(wkt_of(crs.get())), measured, 1e-12 * measured) << name;
  }
}

TEST(ProjectionPeriod, IsZeroForATextThatIsCutShort) {
  for (const char* text : {"", "\"", "PROJCRS[\"a", "PROJCRS[\"a\",METHOD[\"Patterson\"],CS[",
                           "PROJCRS[METHOD[\"Patterson\"],ELLIPSOID[\"b\",1,"}) {
    EXPECT_EQ(period_in_wkt(text), 0) << text;
  }
}

}  // namespace
}  // namespace patchcensus
