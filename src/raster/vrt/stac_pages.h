// A collection of STAC items may go on in further pages. Which links to those GDAL follows depends
// on its version, and it says nothing of one that it leaves. So we follow them.
#pragma once

#include <string>

#include "base/json.h"
#include "base/result.h"

namespace patchcensus {

// Like GDAL, this takes the NaN that Python writes. Discarded if it is no JSON otherwise.
[[nodiscard]] Json parse_items(std::string_view text);

// A server may make it on request, so it need have neither ranges nor a version. No more than about
// `most_bytes` are read. Requires, for these two: a current Snapshot.
[[nodiscard]] Result<std::string> fetch_document(const std::string& address,
                                                 size_t most_bytes = 1 << 30);

// Adds the items of all further pages to the first, which is at that address.
[[nodiscard]] Result<> add_further_pages(Json& all, const std::string& address);

// What `link` means in the document at `base`, which is a path or a URL.
[[nodiscard]] std::string resolve_link(const std::string& link, const std::string& base);

// One collection with the items of all pages. Empty if that file has no next page.
[[nodiscard]] Result<std::string> join_stac_pages(const std::string& path);

}  // namespace patchcensus
