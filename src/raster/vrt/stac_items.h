// GDAL judges the assets of STAC items one by one, and says nothing of an item that is left with
// none. That would be a gap in the map.
#pragma once

#include <set>
#include <string>

#include "base/result.h"

namespace patchcensus {

// Why the first such item of `collection`, which is JSON, is left out. Empty if there is none.
// `skipped` are the names of the assets that GDAL could not place.
[[nodiscard]] std::string item_left_out(const std::string& collection,
                                        const std::set<std::string>& skipped);

// The days on which the items' maps begin, or end, or their years: whichever are the most.
// `filters` are those in GDAL's name of a subdataset, such as "collection=cover,asset=map".
[[nodiscard]] std::set<std::string> dates_of_items(const std::string& collection,
                                                   const std::set<std::string>& skipped,
                                                   std::string filters);

[[nodiscard]] Result<> check_one_date(const std::set<std::string>& dates, std::string_view name);

// Older versions of GDAL drop an item that newer ones cover, even if those have cells of no-data.
// So this gives the same items in places where none covers another, for GDAL to list their tiles.
// Empty if the `tiles_found` leave no item out.
[[nodiscard]] std::string moved_apart(const std::string& collection,
                                      const std::set<std::string>& skipped, size_t tiles_found);

}  // namespace patchcensus
