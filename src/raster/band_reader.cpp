#include "raster/band_reader.h"

#include <cstring>
#include <utility>

#include "raster/band_choice.h"
#include "raster/blocks.h"

namespace patchcensus {

Result<BandReader> BandReader::open(const RasterFile& file, const RasterOptions& options) {
  BandReader reader;
  reader.file_ = &file;
  TRY_ASSIGN(reader.dataset_, file.open());
  const ErrorTrap trap;
  TRY_ASSIGN(reader.band_, choose_band(reader.dataset(), options.band, file.name()));
  reader.signed_ = is_signed(reader.band_);
  reader.checks_pieces_ = !options.says_what_zero_is() && nodata_of(reader.band_) != 0;
  if (options.nodata != no_data) {
    reader.mask_ = mask_of(reader.band_);
    reader.nodata_ = options.nodata ? *options.nodata : nodata_of(reader.band_);
  }
  if (trap.sprung()) return fail(file.unreadable(trap));
  return reader;
}

Result<> BandReader::read(const MosaicView& view, Cells& cells) {
  const Rect& rect = view.rect;
  cells.reset(rect);
  if (rect.empty()) return {};
  if (checks_pieces_) TRY(pieces_.check_sizes(view));
  const ErrorTrap trap;
  if (!read_validity(rect, view.gaps)) return fail(blame(view, trap));

  const bool ready_as_stored = value_bytes_of(band_) == 1 && valid_.empty();
  if (!ready_as_stored) values_.resize(rect.cell_count() * value_bytes_of(band_));
  uint8_t* values = ready_as_stored ? cells.data() : values_.data();
  TRY_ASSIGN(bool done, pieces_.read(view, GDAL(GDALGetRasterDataType)(band_), values));
  if (!done) done = read_values(band_, rect, values, rect.cols);
  if (!done || trap.sprung()) return fail(blame(view, trap));
  if (!ready_as_stored) return encode(cells);
  name_bytes(cells.palette);
  return {};
}

// GDAL does not always say which piece of a mosaic it could not open.
Error BandReader::blame(const MosaicView& view, const ErrorTrap& trap) const {
  for (const MosaicPiece* piece : view.pieces) {
    const auto dataset = RasterFile::locate(piece->path, {}).and_then(&RasterFile::open);
    if (!dataset) return dataset.error();
  }
  return file_->unreadable(trap);
}

bool BandReader::read_validity(const Rect& rect, std::span<const Rect> gaps) {
  valid_.clear();
  if (mask_ == nullptr && gaps.empty()) return true;
  valid_.resize(rect.cell_count(), 1);
  if (mask_ != nullptr && !read_mask(mask_, rect, valid_.data())) return false;
  for (const Rect& gap : gaps) {
    for (int64_t row = gap.row; row < gap.end_row(); ++row) {
      std::memset(&valid_[(row - rect.row) * rect.cols + (gap.col - rect.col)], 0, gap.cols);
    }
  }
  if (std::memchr(valid_.data(), 0, valid_.size()) == nullptr) valid_.clear();
  return true;
}

void BandReader::name_bytes(Palette& palette) const {
  for (int byte = 0; byte < 256; ++byte) {
    const Code code = signed_ && byte > INT8_MAX ? byte - 256 : byte;
    palette[byte] = code == nodata_ ? no_data : code;
  }
}

Result<> BandReader::encode(Cells& cells) const {
  switch (value_bytes_of(band_)) {
    case 1:
      return signed_ ? encode_as<int8_t>(cells) : encode_as<uint8_t>(cells);
    case 2:
      return signed_ ? encode_as<int16_t>(cells) : encode_as<uint16_t>(cells);
    case 4:
      return signed_ ? encode_as<int32_t>(cells) : encode_as<uint32_t>(cells);
    default:
      return signed_ ? encode_as<int64_t>(cells) : encode_as<uint64_t>(cells);
  }
}

// Byte 0 is no-data, and the others go to the codes in the order in which they are met.
template <class Value>
Result<> BandReader::encode_as(Cells& cells) const {
  const auto* values = reinterpret_cast<const Value*>(values_.data());
  const uint8_t* valid = valid_.empty() ? nullptr : valid_.data();
  const std::optional<int64_t> nodata = nodata_;
  std::vector<uint8_t> byte_of_code(no_data - min_code);
  size_t classes = 0;
  cells.palette.fill(no_data);
  uint8_t* out = cells.data();
  for (size_t i = 0, count = cells.rect().cell_count(); i < count; ++i) {
    const auto value = +values[i];
    if (static_cast<int64_t>(value) == nodata || (valid != nullptr && valid[i] == 0)) {
      out[i] = 0;
      continue;
    }
    if (std::cmp_less(value, min_code) || std::cmp_greater(value, max_code)) {
      return fail(Problem::bad_input,
                  "{} holds the value {}, but classes run from {} to {}; renumber them, or if it "
                  "means no-data, declare that with: gdal_edit.py -a_nodata",
                  file_->name(), value, min_code, max_code);
    }
    uint8_t& byte = byte_of_code[static_cast<Code>(value) - min_code];
    if (byte == 0) [[unlikely]] {
      if (classes == max_classes) {
        return fail(Problem::bad_input,
                    "{} holds more than {} classes; check that it is a classified map, and group "
                    "its values into fewer classes first.",
                    file_->name(), max_classes);
      }
      byte = ++classes;
      cells.palette[byte] = static_cast<Code>(value);
    }
    out[i] = byte;
  }
  return {};
}

}  // namespace patchcensus
