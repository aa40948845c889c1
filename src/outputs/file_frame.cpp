#include "outputs/file_frame.h"

#include "outputs/tiff.h"
#include "raster/table_metadata.h"

namespace patchcensus {
namespace {

tl::unexpected<Error> parts_do_not_fit() {
  return fail(Problem::failed,
              "The parts of an output do not add up to a whole; please report this as a bug.");
}

// The tiles that a raster's part lists. Nothing if they do not fit the part and the layout.
std::optional<std::vector<RasterFragment::Tile>> tiles_in(const OutputPart& part,
                                                          const RasterLayout& layout) {
  std::vector<RasterFragment::Tile> tiles;
  const uint64_t last_tile = layout.tile_count() - 1;
  Reader in(part.index);
  for (uint64_t end = 0; !in.at_end();) {
    const uint64_t number = in.number_up_to(last_tile);
    const uint64_t offset = end + static_cast<uint64_t>(in.signed_number());
    end = offset + in.number_up_to(UINT32_MAX);
    in.require(offset < end && end <= part.size_bytes);
    in.require(tiles.empty() || layout.level_of(number) == layout.level_of(tiles[0].number));
    tiles.push_back({static_cast<uint32_t>(number), offset, static_cast<uint32_t>(end - offset)});
  }
  return in.ok() ? std::optional(std::move(tiles)) : std::nullopt;
}

}  // namespace

Result<std::string> parquet_footer(const TableSchema& schema, const MapInfo& map,
                                   const std::vector<OutputPart>& parts) {
  ParquetFooter footer{schema};
  TRY_ASSIGN(footer.metadata, table_metadata(schema, map));
  for (const OutputPart& part : parts) {
    Reader in(part.index);
    RowGroupInfo& group = footer.groups.emplace_back(RowGroupInfo{part.count});
    while (group.chunks.size() < schema.size()) {
      group.chunks.push_back({in.number(), in.number(), in.number(), in.number(),
                              std::string(in.text()), std::string(in.text())});
    }
    if (!in.finished() || group.rows > max_row_group_rows ||
        group.size_bytes() != part.size_bytes) {
      return parts_do_not_fit();
    }
  }
  return encode_footer(footer);
}

Result<TiffFrame> tiff_frame(const RasterLayout& layout, const MapInfo& map,
                             const std::vector<OutputPart>& parts) {
  MapInfo placed = map;
  placed.transform = layout.transform.value_or(map.transform);
  TRY_ASSIGN(auto geo_tags, geo_tags_of(placed, layout.bounds));
  TiffAssembly assembly(layout, std::move(geo_tags));
  TiffFrame frame;
  uint64_t blocks = 0;
  for (size_t level = layout.reductions().size(); level-- > 0;) {
    for (size_t i = 0; i < parts.size(); ++i) {
      const auto tiles = tiles_in(parts[i], layout);
      if (!tiles) return parts_do_not_fit();
      if (level != (tiles->empty() ? 0 : layout.level_of(tiles->front().number))) continue;
      if (!assembly.add(*tiles, parts[i].size_bytes)) return parts_do_not_fit();
      frame.order.push_back(i);
      blocks += parts[i].count;
    }
  }
  if (blocks != layout.blocks_in(layout.bounds)) return parts_do_not_fit();
  frame.opening = assembly.opening();
  return frame;
}

OutputPart part_of(const RowGroupInfo& group) {
  Writer index;
  for (const ChunkInfo& chunk : group.chunks) {
    index.number(chunk.size_bytes);
    index.number(chunk.uncompressed_bytes);
    index.number(chunk.dictionary_bytes);
    index.number(chunk.nulls);
    index.text(chunk.least);
    index.text(chunk.most);
  }
  return {.size_bytes = group.size_bytes(), .count = group.rows, .index = index.take()};
}

// A tile's offset is counted from the end of the one before, which nearly always makes it zero.
OutputPart part_of(const RasterFragment& fragment) {
  Writer index;
  int64_t end = 0;
  for (const RasterFragment::Tile& tile : fragment.tiles) {
    index.number(tile.number);
    const auto offset = static_cast<int64_t>(tile.offset_bytes);
    index.signed_number(offset - end);
    index.number(tile.size_bytes);
    end = offset + tile.size_bytes;
  }
  return {.size_bytes = fragment.data.size(), .count = fragment.blocks, .index = index.take()};
}

}  // namespace patchcensus
