// The files beside a GeoTIFF from which GDAL takes its no-data value, mask, place or legend.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "raster/files/source_file.h"

namespace patchcensus {

// As "a.tif.aux.xml" or "a.tfw" is for "a.tif". Judged by the ending alone.
[[nodiscard]] bool is_side_file(std::string_view name);

// The name without that ending, such as "a.tif" or "a". Requires: it is a side file.
[[nodiscard]] std::string_view owner_of(std::string_view name);

// Whether it can change the cells, their place or their legend. Overviews cannot.
[[nodiscard]] bool side_file_matters(std::string_view name);

[[nodiscard]] bool is_mask(std::string_view name);

// Whether it is named like ArcGIS's metadata, as "a.tif.xml" and "a.XML" are.
[[nodiscard]] bool is_metadata(std::string_view name);

// Whether it is a side file that matters, or ArcGIS's metadata. Such a one is also found under a
// name in another case.
[[nodiscard]] bool may_differ_in_case(std::string_view name);

// Whether to look for it in another case. GDAL asks again with the ending in capitals, and an error
// should name the file as it was first found.
[[nodiscard]] bool is_sought_in_any_case(std::string_view name);

// For a place that cannot be listed: with the ending in capitals, and all in either case.
[[nodiscard]] std::vector<std::string> usual_spellings_of(std::string_view name);

// GDAL passes over a side file that it cannot understand, so this refuses a damaged one. Of a
// stranger's, it refuses what could lead GDAL to yet another file. Whatever was checked is left in
// the file's head, so that GDAL is given those very bytes. The error is only a reason.
[[nodiscard]] Result<> check_side_file(std::string_view name, SourceFile& file, bool untrusted);

}  // namespace patchcensus
