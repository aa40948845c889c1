// Finds the GeoTIFFs in a folder, an archive or below an S3 prefix, at any depth.
//
// Each file is a tile, or a side file of one, or is named as skipped. Only files and folders whose
// names start with a dot are passed over in silence.
#pragma once

#include <string>
#include <vector>

#include "raster/files/snapshot.h"

namespace patchcensus {

// The list of this many takes about 50 MB in each process that reads the map.
inline constexpr size_t max_tiles = 100'000;

struct Listing {
  std::vector<FileVersion>
      files;  // The tiles, their side files and their zips, sorted. Perhaps none.
  std::vector<std::string> skipped;  // All others, sorted.
};

[[nodiscard]] bool is_tile(const std::string& name);  // By its ending.

// Whether it ends in a slash and is a place that can be listed, which a web site is not.
[[nodiscard]] bool is_folder_url(std::string_view url);

[[nodiscard]] inline bool is_set_of_tiles(std::string_view url, const RasterOptions& options) {
  return !options.tiles.empty() || is_folder_url(url);
}

// What to open. The name of a tile in a zip archive is like "west.zip/a.tif".
[[nodiscard]] std::string path_of_tile(const std::string& folder, const std::string& tile,
                                       const RasterOptions& options = {});

// All of its files, in one attempt. For an untrusted folder this does not need GDAL.
[[nodiscard]] Result<std::vector<FileVersion>> list_files(const std::string& folder,
                                                          const RasterOptions& options);

[[nodiscard]] Result<Listing> list_tiles(Snapshot& folder);

// Lists the folder again, and names the files that were removed, changed or added since.
[[nodiscard]] Result<> check_listing(Snapshot& folder, std::vector<FileVersion> before);

}  // namespace patchcensus
