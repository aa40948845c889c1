// Opens an imported map, whichever version imported it.
#pragma once

#include "packed/packed_map.h"
#include "raster/crs/judge_projection.h"
#include "raster/crs/period.h"

namespace patchcensus {

// As PackedMap::open, which lies below PROJ and so cannot know every way round the Earth, or
// how a projection distorts the map.
[[nodiscard]] inline Result<std::unique_ptr<PackedMap>> open_imported_map(
    std::shared_ptr<Store> store, std::string folder, std::shared_ptr<DiskCache> cache = {},
    MissingIndex missing_index = MissingIndex::use_cells,
    std::optional<Manifest> already_read = {}) {
  return PackedMap::open(std::move(store), std::move(folder), std::move(cache), missing_index,
                         period_by_proj, judge_stored_projection, std::move(already_read));
}

}  // namespace patchcensus
