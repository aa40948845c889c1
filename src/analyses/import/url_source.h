// The source of an import that workers read for themselves: one GeoTIFF, or a folder of tiles.
#pragma once

#include "base/json.h"
#include "raster/sandboxed/strangers_source.h"

namespace patchcensus {

// From an import's request. It throws if that is malformed.
[[nodiscard]] Result<RasterOptions> options_for_stranger(const Json& source, uint64_t memory_bytes);

// From an import's request. Fails for any other kind of source.
[[nodiscard]] Result<StrangersSource> url_source_of(const Json& source, const S3Sources& s3,
                                                    uint64_t memory_bytes);

// `survey_key` names the object that the import's first pass wrote.
[[nodiscard]] Result<std::shared_ptr<const CellSource>> open_url_source(
    const StrangersSource& source, const std::string& survey_key, Store& store);

}  // namespace patchcensus
