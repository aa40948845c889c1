// What makes the parts of an output a file: the head before them, and the closing after them.
#pragma once

#include <variant>

#include "grid/map_info.h"
#include "outputs/fragment.h"
#include "outputs/stored_output.h"
#include "table/footer.h"

namespace patchcensus {

using OutputForm = std::variant<TableSchema, RasterLayout>;

// A part's size, count and index. Its checksum is left to whoever stores it.
[[nodiscard]] OutputPart part_of(const RowGroupInfo& group);
[[nodiscard]] OutputPart part_of(const RasterFragment& fragment);

// Before parts of this many bytes in all. Its own size does not depend on that.
[[nodiscard]] std::string head_of(const OutputForm& form, uint64_t parts_bytes);

// After these parts, in this order. It fails unless they are sound, and cover all of a raster.
[[nodiscard]] Result<std::string> closing_of(const OutputForm& form, const MapInfo& map,
                                             const std::vector<OutputPart>& parts);

// The tiles that a raster's part lists. Nothing if they do not fit the part and the layout.
[[nodiscard]] std::optional<std::vector<RasterFragment::Tile>> tiles_in(const OutputPart& part,
                                                                        const RasterLayout& layout);

}  // namespace patchcensus
