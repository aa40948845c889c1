// GDAL takes a map or a layer to have no CRS if it cannot read the .prj file. Its coordinates would
// then pass for metres, or for those of another file.
#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "raster/gdal.h"

namespace patchcensus {

[[nodiscard]] std::optional<std::string> prj_beside(std::filesystem::path file);

[[nodiscard]] tl::unexpected<Error> unreadable_prj(const std::string& prj);

// Refuses a raster that has such a file and no CRS, if its format keeps the CRS there.
[[nodiscard]] Result<> check_prj_of_raster(GDALDatasetH dataset);

}  // namespace patchcensus
