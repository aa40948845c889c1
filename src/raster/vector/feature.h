// What reading and writing OGR's layers have in common.
#pragma once

#include <ogr_api.h>

#include "raster/gdal.h"

namespace patchcensus {

struct DestroyFeature {
  void operator()(OGRFeatureH feature) const { GDAL(OGR_F_Destroy)(feature); }
};
using Feature = std::unique_ptr<void, DestroyFeature>;

// A format that lacks the type or limits names gets the nearest that it has. False if that fails.
inline bool add_field(OGRLayerH layer, const std::string& name, OGRFieldType type,
                      OGRFieldSubType subtype = OFSTNone) {
  OGRFieldDefnH field = GDAL(OGR_Fld_Create)(name.c_str(), type);
  GDAL(OGR_Fld_SetSubType)(field, subtype);
  const OGRErr status = GDAL(OGR_L_CreateField)(layer, field, /*approximately=*/TRUE);
  GDAL(OGR_Fld_Destroy)(field);
  return status == OGRERR_NONE;
}

}  // namespace patchcensus
