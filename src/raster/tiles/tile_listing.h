// Finds the GeoTIFFs in a folder or below an S3 prefix, at any depth.
//
// A tile is a file whose name ends in .tif or .tiff. All other files are ignored, and so is every
// file or folder whose name starts with a dot.
#pragma once

#include <string>
#include <vector>

#include "raster/open_raster.h"

namespace patchcensus {

// The list of this many takes about 20 MB in each process that reads the map.
inline constexpr size_t max_tiles = 100'000;

struct TileFile {
  std::string name;     // Relative to the folder.
  std::string version;  // Its size and when it was written. It differs if the file has changed.

  auto operator<=>(const TileFile&) const = default;
};

// Whether it ends in a slash and is a place that can be listed, which a web site is not.
[[nodiscard]] bool is_folder_url(std::string_view url);

// Sorted by name, and perhaps empty. Requires: `folder` ends in a slash.
[[nodiscard]] Result<std::vector<TileFile>> list_tiles(const std::string& folder,
                                                       const RasterOptions& options);

// Lists the folder again, and names the tiles that were removed, changed or added since.
[[nodiscard]] Result<> check_listing(const std::string& folder, const RasterOptions& options,
                                     std::vector<TileFile> before);

}  // namespace patchcensus
