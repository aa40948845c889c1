// How the name of a source's file leads to its bytes.
//
// A file's name is its path, its URL, or GDAL's path for it in the cloud. GDAL is given the same,
// but with `remote_prefix` before all except a path, so that its reads come to us (file_system.h).
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "raster/files/source_file.h"
#include "raster/open_raster.h"

namespace patchcensus {

inline constexpr std::string_view upload_scheme = "upload://";

// The name of what the user calls `source`. A stranger's URL loses its query, which may be secret.
[[nodiscard]] std::string file_name_of(const std::string& source, const RasterOptions& options);

// `name` may also be a path that holds a file's name, such as /vsizip//vsis3/bucket/maps.zip/a.tif.
[[nodiscard]] std::string gdal_path_of(std::string name);

// Gives the path that is to be read in place of a VRT's member, or an empty one.
using MemberStandIn = std::function<std::string(const std::string& name, bool is_relative)>;

// The text of a VRT, with gdal_path_of() applied to the name of each member.
[[nodiscard]] std::string with_gdal_paths(std::string_view vrt, const MemberStandIn& stand_in = {});

// Whether it lies within another file, such as a zip archive or a gzip file.
[[nodiscard]] bool is_in_archive(std::string_view name);

// Where the prefix that says so starts in `name`, or npos.
[[nodiscard]] size_t start_of_archive(std::string_view name);

// A chunk of a Zarr array is named for its place, as in "cover/3.12", "cover/3/12" or
// "cover/c3/12".
[[nodiscard]] bool is_chunk(std::string_view path);

// Whether GDAL's own client fetches it.
[[nodiscard]] bool is_in_cloud(std::string_view name);

// What that client calls it.
[[nodiscard]] std::string cloud_path_of(const std::string& name);

// Whether a file of another name than the source's own is looked for at all.
[[nodiscard]] bool may_be_part_of(const std::string& name, const std::string& source,
                                  const RasterOptions& options);

// The names under which ArcGIS may have described that source.
[[nodiscard]] std::vector<std::string> names_of_metadata(const std::string& source);

// Whether a node opens that name for the sandbox that reads `source`, which may ask for anything.
[[nodiscard]] bool may_be_fetched_for(std::string name, const std::string& source,
                                      const RasterOptions& options);

// Opens an untrusted URL, and does not look into the file.
[[nodiscard]] OpenedFile open_for_stranger(const std::string& url, const RasterOptions& options);

// Opens a file of `source`. For a stranger, no other file exists than the tiles and side files.
[[nodiscard]] OpenedFile open_source_file(const std::string& name, const std::string& source,
                                          const RasterOptions& options);

// What the server of that file answers for a name that nobody would use.
[[nodiscard]] OpenedFile open_unused_name(const std::string& name, const RasterOptions& options);

// Makes a sentence from the reason for which a file could not be opened or read.
[[nodiscard]] Error explain(const std::string& name, const Error& reason);

}  // namespace patchcensus
