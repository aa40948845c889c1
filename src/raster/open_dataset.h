// Opens a source's rasters with GDAL, and says what went wrong. All of it is for use inside
// Snapshot::run, which knows how far the source is trusted.
#pragma once

#include <optional>
#include <string>

#include "raster/gdal.h"

namespace patchcensus {

// A further handle, independent of all others. A stranger's file is opened only as a GeoTIFF, and
// only if it names no other file.
[[nodiscard]] Result<Dataset> open_dataset(const std::string& name);

// For an error that GDAL raised over the bytes of an open dataset.
[[nodiscard]] tl::unexpected<Error> unreadable(const std::string& name, const ErrorTrap& trap);

// The first KiB of a file on this machine. Nothing for any other name.
[[nodiscard]] std::optional<std::string> start_of_local_file(const std::string& name);

// A VRT may name a member in the cloud by a path of GDAL's own, and GDAL then reads it past the
// snapshot. This pins its version first, so that Snapshot::check_unchanged still covers it.
void pin_member(const std::string& name);

// Whether netCDF-4 has refused to hand over signed cells as the unsigned ones that they stand for.
[[nodiscard]] bool is_about_the_sign(const ErrorTrap& trap);

}  // namespace patchcensus
