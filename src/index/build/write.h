// Numbers the hubs, sorts the records into groups, and lays out the file.
#pragma once

#include "grid/map_info.h"
#include "index/build/records.h"

namespace patchcensus::fold {

[[nodiscard]] std::string write_fold(const Graph& graph, const std::vector<uint32_t>& pocket_of,
                                     Records records, const MapInfo& map, uint64_t identity);

// The file of a pack that has no fold.
[[nodiscard]] std::string write_no_fold(uint64_t identity);

}  // namespace patchcensus::fold
