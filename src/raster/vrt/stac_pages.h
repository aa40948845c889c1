// A collection of STAC items may go on in further pages. Which links to those GDAL follows depends
// on its version, and it says nothing of one that it leaves. So we follow them.
#pragma once

#include <string>

#include "base/json.h"
#include "base/result.h"

namespace patchcensus {

// Like GDAL, this takes the NaN that Python writes. Discarded if it is no JSON otherwise.
[[nodiscard]] Json parse_items(std::string_view text);

// One collection with the items of all pages. Empty if that file has no next page.
[[nodiscard]] Result<std::string> join_stac_pages(const std::string& path);

}  // namespace patchcensus
