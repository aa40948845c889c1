// Regions from a file in any format that OGR reads.
#pragma once

#include <ogr_core.h>

#include "base/json.h"
#include "regions/layer.h"

namespace patchcensus {

// The user's own columns in a file of regions.
struct RegionAttributes {
  struct Field {
    std::string name;
    OGRFieldType type = OFTString;
    OGRFieldSubType subtype = OFSTNone;
  };

  std::vector<Field> fields;
  std::unordered_map<std::string, Json> values;  // By the region's name.

  // A value for each field. It is null where the features of a merged region disagree.
  [[nodiscard]] Json of_region(const std::string& name) const;
};

// `layer_name` may be empty if only one layer has geometries. Arcs become short straight edges,
// and open rings are closed. If no feature has a value in the default field, they are numbered.
// `outputs` are as in RasterOptions. If `attributes` is given, it is filled in the same pass, and
// so from the same version of the file.
[[nodiscard]] Result<RegionLayer> read_regions(const std::string& path, const std::string& field,
                                               const std::string& layer_name,
                                               Features kind = Features::polygons,
                                               const std::vector<std::string>& outputs = {},
                                               RegionAttributes* attributes = nullptr,
                                               Flawed flawed = Flawed::refused);

}  // namespace patchcensus
