// Tells whether GDAL's listing of a bucket is whole. If a later page fails, GDAL just ends the
// list.
#pragma once

#include <vector>

#include "raster/files/http_watch.h"

namespace patchcensus {

// Whether each page that was asked for came, and the last one promises no more.
// Requires: the exchanges have their bodies.
[[nodiscard]] bool has_all_pages(const std::vector<HttpExchange>& exchanges);

}  // namespace patchcensus
