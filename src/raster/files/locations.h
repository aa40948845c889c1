// How the name of a source's file leads to its bytes.
//
// A file's name is its path, its URL, or GDAL's path for it in the cloud. GDAL is given the same,
// but with `remote_prefix` before all except a path, so that its reads come to us (file_system.h).
#pragma once

#include <string>

#include "raster/files/source_file.h"
#include "raster/open_raster.h"

namespace patchcensus {

inline constexpr std::string_view upload_scheme = "upload://";

// The name of what the user calls `source`. A stranger's URL loses its query, which may be secret.
[[nodiscard]] std::string file_name_of(const std::string& source, const RasterOptions& options);

// `name` may also be a path that holds a file's name, such as /vsizip//vsis3/bucket/maps.zip/a.tif.
[[nodiscard]] std::string gdal_path_of(std::string name);

// Whether it lies within another file, such as a zip archive or a gzip file.
[[nodiscard]] bool is_in_archive(std::string_view name);

// Where the prefix that says so starts in `name`, or npos.
[[nodiscard]] size_t start_of_archive(std::string_view name);

// Whether GDAL's own client fetches it.
[[nodiscard]] bool is_in_cloud(std::string_view name);

// What that client calls it.
[[nodiscard]] std::string cloud_path_of(const std::string& name);

// Opens a file of `source`. For a stranger, no other file exists than the tiles and side files.
[[nodiscard]] OpenedFile open_source_file(const std::string& name, const std::string& source,
                                          const RasterOptions& options);

// Makes a sentence from the reason for which a file could not be opened or read.
[[nodiscard]] Error explain(const std::string& name, const Error& reason);

}  // namespace patchcensus
