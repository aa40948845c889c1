#include "outputs/tiff.h"

#include <tiff.h>
#include <algorithm>

#include "base/bytes.h"

namespace patchcensus {
namespace {

constexpr uint64_t entry_bytes = 20;
constexpr size_t inline_bytes = 8;

// Directories and values start on multiples of eight.
uint64_t aligned(uint64_t offset) {
  return (offset + 7) / 8 * 8;
}

TiffField short_field(uint16_t tag, int64_t value) {
  const auto narrow = static_cast<uint16_t>(value);
  return tiff_field(tag, TIFF_SHORT, &narrow, 1);
}

TiffField long_field(uint16_t tag, int64_t value) {
  const auto narrow = static_cast<uint32_t>(value);
  return tiff_field(tag, TIFF_LONG, &narrow, 1);
}

// A directory that lies at `offset`, and after it the values that do not fit into its entries.
std::string directory_at(uint64_t offset, std::vector<TiffField> fields, bool is_last) {
  std::ranges::sort(fields, {}, &TiffField::tag);
  const uint64_t own_bytes = aligned(8 + fields.size() * entry_bytes + 8);
  Writer out;
  std::string values;
  out.fixed(uint64_t{fields.size()});
  for (TiffField& field : fields) {
    out.fixed(field.tag);
    out.fixed(field.type);
    out.fixed(field.count);
    field.bytes.resize(aligned(std::max(field.bytes.size(), inline_bytes)));
    if (field.bytes.size() == inline_bytes) {
      out.raw(field.bytes);
    } else {
      out.fixed(offset + own_bytes + values.size());
      values += field.bytes;
    }
  }
  out.fixed(is_last ? 0 : offset + own_bytes + values.size());
  std::string bytes = out.take();
  bytes.resize(own_bytes);
  return bytes + values;
}

}  // namespace

TiffAssembly::TiffAssembly(const RasterLayout& layout, std::vector<TiffField> geo_tags)
    : layout_(layout),
      geo_tags_(std::move(geo_tags)),
      offsets_(layout.tile_count()),
      sizes_(layout.tile_count()) {}

std::string TiffAssembly::opening(uint64_t data_bytes) {
  Writer out;
  out.fixed(std::array<uint16_t, 4>{TIFF_LITTLEENDIAN, TIFF_VERSION_BIG, sizeof(uint64_t), 0});
  out.fixed(aligned(opening_bytes + data_bytes));
  return out.take();
}

bool TiffAssembly::add(const std::vector<RasterFragment::Tile>& tiles, uint64_t size_bytes) {
  for (const RasterFragment::Tile& tile : tiles) {
    if (offsets_[tile.number] != 0) return false;
    offsets_[tile.number] = opening_bytes + data_bytes_ + tile.offset_bytes;
    sizes_[tile.number] = tile.size_bytes;
  }
  data_bytes_ += size_bytes;
  return true;
}

std::string TiffAssembly::closing() const {
  const uint64_t start = opening_bytes + data_bytes_;
  std::string bytes(aligned(start) - start, '\0');
  const size_t levels = layout_.reductions().size();
  for (size_t level = 0; level < levels; ++level) {
    bytes += directory_at(start + bytes.size(), fields_of(level), level + 1 == levels);
  }
  return bytes;
}

std::vector<TiffField> TiffAssembly::fields_of(size_t level) const {
  const int64_t step = layout_.reductions()[level];
  const uint64_t tiles = layout_.blocks_in(layout_.bounds);
  const auto [bits, is_float] = with_value_type(layout_.type, [](auto zero) {
    return std::pair<int64_t, bool>(8 * sizeof zero, std::is_floating_point_v<decltype(zero)>);
  });
  const std::string no_value = fmt::format("{}", layout_.no_value);
  std::vector<TiffField> fields{
      long_field(TIFFTAG_SUBFILETYPE, level == 0 ? 0 : FILETYPE_REDUCEDIMAGE),
      long_field(TIFFTAG_IMAGEWIDTH, divide_up(layout_.bounds.cols, step)),
      long_field(TIFFTAG_IMAGELENGTH, divide_up(layout_.bounds.rows, step)),
      short_field(TIFFTAG_BITSPERSAMPLE, bits),
      short_field(TIFFTAG_SAMPLEFORMAT, is_float ? SAMPLEFORMAT_IEEEFP : SAMPLEFORMAT_UINT),
      short_field(TIFFTAG_SAMPLESPERPIXEL, 1),
      short_field(TIFFTAG_COMPRESSION, COMPRESSION_ZSTD),
      short_field(TIFFTAG_PHOTOMETRIC, PHOTOMETRIC_MINISBLACK),
      short_field(TIFFTAG_PLANARCONFIG, PLANARCONFIG_CONTIG),
      long_field(TIFFTAG_TILEWIDTH, layout_.block_side / step),
      long_field(TIFFTAG_TILELENGTH, layout_.block_side / step),
      tiff_field(TIFFTAG_TILEOFFSETS, TIFF_LONG8, &offsets_[level * tiles], tiles),
      tiff_field(TIFFTAG_TILEBYTECOUNTS, TIFF_LONG, &sizes_[level * tiles], tiles),
      tiff_field(TIFFTAG_GDAL_NODATA, TIFF_ASCII, no_value.c_str(), no_value.size() + 1)};
  if (level == 0) fields.insert(fields.end(), geo_tags_.begin(), geo_tags_.end());
  return fields;
}

}  // namespace patchcensus
