#pragma once

#include <string>
#include <string_view>

#include "grid/cells.h"
#include "grid/map_info.h"

namespace patchcensus {

// As index_extension (index/fold.h).
inline constexpr std::string_view chips_extension = ".chips2";

// The bytes of a file of chips. It takes and requires what build_fold does.
[[nodiscard]] std::string build_chips(const Cells& cells, const MapInfo& map, uint64_t identity);

}  // namespace patchcensus
