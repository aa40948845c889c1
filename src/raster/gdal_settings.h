// Which of the user's settings for GDAL count.
//
// GDAL has hundreds, and many change what a file seems to hold: its no-data value, its place, or
// the cells of a damaged block. People set them once for another program, and forget them. A census
// must not depend on that, so GDAL sees only those that say how to reach a file or how much it may
// hold in memory. That goes for the environment, and for GDAL's configuration files.
#pragma once

#include <string>

namespace patchcensus {

inline constexpr const char* lists_no_folder = "GDAL_DISABLE_READDIR_ON_OPEN";

// Called once, by load_gdal(), before any driver is registered.
void choose_gdal_settings();

// GDAL's configuration file may also have settings for some paths alone, and they cannot be listed.
// This overrules the only one that matters, for the file at `path`.
void keep_side_files_visible(const std::string& path);

}  // namespace patchcensus
