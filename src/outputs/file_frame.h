// What makes the parts of an output a file: a table's footer, or a raster's directories.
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

// What follows these parts, in this order. It fails unless they are sound.
[[nodiscard]] Result<std::string> parquet_footer(const TableSchema& schema, const MapInfo& map,
                                                 const std::vector<OutputPart>& parts);

struct TiffFrame {
  std::string opening;
  std::vector<size_t> order;  // In which the parts follow it.
};

// It fails unless the parts are sound, each holds tiles of one level, and they cover the raster.
[[nodiscard]] Result<TiffFrame> tiff_frame(const RasterLayout& layout, const MapInfo& map,
                                           const std::vector<OutputPart>& parts);

}  // namespace patchcensus
