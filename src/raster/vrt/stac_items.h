// GDAL judges the assets of STAC items one by one, and says nothing of an item that is left with
// none. That would be a gap in the map.
#pragma once

#include <set>
#include <string>

namespace patchcensus {

// Why the first such item of `collection`, which is JSON, is left out. Empty if there is none.
// `skipped` are the names of the assets that GDAL could not place.
[[nodiscard]] std::string item_left_out(const std::string& collection,
                                        const std::set<std::string>& skipped);

}  // namespace patchcensus
