// Reads STAC: a catalogue, a collection, an item, a collection of items, or an API's pages of
// those.
#pragma once

#include "raster/tiles/catalogue.h"

namespace patchcensus {

// Its maps' tiles have their whole names. Requires: it is called inside a Snapshot::Scope.
[[nodiscard]] Result<std::vector<ListedMap>> read_stac(const std::string& source,
                                                       const CatalogueOptions& options);

}  // namespace patchcensus
