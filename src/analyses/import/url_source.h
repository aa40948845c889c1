// The source of an import that workers read for themselves: one GeoTIFF, or a folder of tiles.
#pragma once

#include "base/json.h"
#include "raster/open_raster.h"

namespace patchcensus {

struct UrlSource {
  std::string url;
  RasterOptions options;
  std::string tiles_key;  // For a folder: the object with its tiles' headers, once they are read.
};

// From an import's request. Fails for any other kind of source.
[[nodiscard]] Result<UrlSource> url_source_of(const Json& source, const StoreSettings& s3);

[[nodiscard]] Result<std::shared_ptr<const CellSource>> open_url_source(const UrlSource& source,
                                                                        Store& store);

// The cluster waits for its own store for ever, but not for someone else's server.
template <class T>
Result<T> without_patience(Result<T> outcome) {
  if (!outcome && outcome.error().problem == Problem::unavailable) {
    outcome.error().problem = Problem::failed;
  }
  return outcome;
}

}  // namespace patchcensus
