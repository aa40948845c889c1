#include "outputs/tiff.h"

#include <tiff.h>
#include <algorithm>

#include "base/bytes.h"
#include "base/check.h"

namespace patchcensus {
namespace {

constexpr uint64_t header_bytes = 16;

// Room for the header and all directories. The lists that they point to come after it, so a reader
// learns the sizes of all levels from its first request.
constexpr uint64_t directories_bytes = 2048;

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

// All the reds, then the greens, and then the blues, with 16 bits each.
TiffField colour_map(std::vector<uint32_t> colours) {
  colours.resize(256);
  std::vector<uint16_t> parts;
  for (const int shift : {16, 8, 0}) {
    for (const uint32_t colour : colours) parts.push_back((colour >> shift & 255) * 257);
  }
  return tiff_field(TIFFTAG_COLORMAP, TIFF_SHORT, parts.data(), parts.size());
}

// A directory that lies at `offset`. What does not fit into its entries is added to `values`.
std::string directory_at(uint64_t offset, std::vector<TiffField> fields, bool is_last,
                         std::string& values) {
  std::ranges::sort(fields, {}, &TiffField::tag);
  const uint64_t own_bytes = aligned(8 + fields.size() * entry_bytes + 8);
  CHECK(offset + own_bytes <= directories_bytes, "a TIFF's directories have too many fields");
  Writer out;
  out.fixed(uint64_t{fields.size()});
  for (TiffField& field : fields) {
    out.fixed(field.tag);
    out.fixed(field.type);
    out.fixed(field.count);
    field.bytes.resize(aligned(std::max(field.bytes.size(), inline_bytes)));
    if (field.bytes.size() == inline_bytes) {
      out.raw(field.bytes);
    } else {
      out.fixed(directories_bytes + values.size());
      values += field.bytes;
    }
  }
  out.fixed(is_last ? 0 : offset + own_bytes);
  std::string bytes = out.take();
  bytes.resize(own_bytes);
  return bytes;
}

}  // namespace

TiffAssembly::TiffAssembly(const RasterLayout& layout, std::vector<TiffField> geo_tags)
    : layout_(layout),
      geo_tags_(std::move(geo_tags)),
      offsets_(layout.tile_count()),
      sizes_(layout.tile_count()) {}

bool TiffAssembly::add(const std::vector<RasterFragment::Tile>& tiles, uint64_t size_bytes) {
  for (const RasterFragment::Tile& tile : tiles) {
    if (sizes_[tile.number] != 0) return false;
    offsets_[tile.number] = data_bytes_ + tile.offset_bytes;
    sizes_[tile.number] = tile.size_bytes;
  }
  data_bytes_ += size_bytes;
  return true;
}

// Its own size does not depend on the offsets that it holds.
std::string TiffAssembly::opening() const {
  const uint64_t start = opening_for_data_at(0).size();
  return opening_for_data_at(start);
}

std::string TiffAssembly::opening_for_data_at(uint64_t start) const {
  Writer out;
  out.fixed(std::array<uint16_t, 4>{TIFF_LITTLEENDIAN, TIFF_VERSION_BIG, sizeof(uint64_t), 0});
  out.fixed(header_bytes);
  std::string bytes = out.take();
  const size_t levels = layout_.reductions().size();
  std::string values;
  for (size_t level = 0; level < levels; ++level) {
    bytes += directory_at(bytes.size(), fields_of(level, start), level + 1 == levels, values);
  }
  bytes.resize(directories_bytes);
  return bytes + values;
}

std::vector<TiffField> TiffAssembly::fields_of(size_t level, uint64_t start) const {
  const int64_t step = layout_.reductions()[level];
  const uint64_t tiles = layout_.blocks_in(layout_.bounds);
  std::vector<uint64_t> offsets;
  for (uint64_t tile = level * tiles; offsets.size() < tiles; ++tile) {
    offsets.push_back(sizes_[tile] == 0 ? 0 : start + offsets_[tile]);
  }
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
      short_field(TIFFTAG_PHOTOMETRIC,
                  layout_.colours.empty() ? PHOTOMETRIC_MINISBLACK : PHOTOMETRIC_PALETTE),
      short_field(TIFFTAG_PLANARCONFIG, PLANARCONFIG_CONTIG),
      long_field(TIFFTAG_TILEWIDTH, layout_.block_side / step),
      long_field(TIFFTAG_TILELENGTH, layout_.block_side / step),
      tiff_field(TIFFTAG_TILEOFFSETS, TIFF_LONG8, offsets.data(), tiles),
      tiff_field(TIFFTAG_TILEBYTECOUNTS, TIFF_LONG, &sizes_[level * tiles], tiles),
      tiff_field(TIFFTAG_GDAL_NODATA, TIFF_ASCII, no_value.c_str(), no_value.size() + 1)};
  if (!layout_.colours.empty()) fields.push_back(colour_map(layout_.colours));
  if (level == 0) fields.insert(fields.end(), geo_tags_.begin(), geo_tags_.end());
  return fields;
}

}  // namespace patchcensus
