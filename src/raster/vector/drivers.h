// Which of GDAL's vector formats are at hand. The wheel's GDAL has fewer than Debian's.
#pragma once

#include <filesystem>

#include "raster/gdal.h"

namespace patchcensus {

// The first driver that goes by the file's extension and has `ability`, such as GDAL_DCAP_CREATE.
// Null if there is none.
[[nodiscard]] GDALDriverH vector_driver_for(const std::filesystem::path& path, const char* ability);

[[nodiscard]] bool has_ability(GDALDriverH driver, const char* ability);

}  // namespace patchcensus
