// The tiles that a publisher lists: in STAC, in a text file of addresses, or by a pattern of names.
#pragma once

#include "base/json.h"
#include "raster/open_raster.h"

namespace patchcensus {

struct ListedMap {
  std::string date;    // The year alone, unless two maps share one. Empty if none is given.
  std::string folder;  // The deepest that has all tiles. It ends in a slash.
  std::vector<std::string> tiles;  // Within that, sorted.
  Json legend;                     // As a job takes it, or null.
  std::set<Code> no_data_codes;
};

struct CatalogueOptions {
  std::string asset;         // If the items have several that could be the map.
  bool takes_items = true;   // If not, items that GDAL can place are left to vrt/other_mosaics.h.
  bool is_expected = false;  // Otherwise only what is named like a catalogue is looked into.
};

// A map for each date, in their order. None if `source` is no such list.
[[nodiscard]] Result<std::vector<ListedMap>> read_catalogue(const std::string& source,
                                                            const CatalogueOptions& options);

}  // namespace patchcensus
