#include "raster/deflated_blocks.h"

#define ZLIB_CONST
#include <zlib.h>
#include <zstd.h>
#include <algorithm>
#include <array>
#include <set>

#include "raster/gdal.h"

namespace patchcensus {
namespace {

using Block = DeflatedBlocks::Block;

constexpr size_t piece_bytes = 1 << 20;

class Inflater {
 public:
  explicit Inflater(uint64_t room_bytes) : room_bytes_(room_bytes) {
    status_ = inflateInit(&stream_);
  }
  ~Inflater() { inflateEnd(&stream_); }
  Inflater(const Inflater&) = delete;
  Inflater& operator=(const Inflater&) = delete;

  [[nodiscard]] bool wants_more() const {
    return status_ == Z_OK && stream_.total_out <= room_bytes_;
  }

  // zlib reports the end only if the checksum there is right.
  [[nodiscard]] bool has_passed() const { return status_ == Z_STREAM_END; }

  void add(std::string_view piece) {
    std::array<Bytef, 32 << 10> discarded;
    stream_.next_in = reinterpret_cast<const Bytef*>(piece.data());
    stream_.avail_in = piece.size();
    while (stream_.avail_in > 0 && wants_more()) {
      stream_.next_out = discarded.data();
      stream_.avail_out = discarded.size();
      status_ = inflate(&stream_, Z_NO_FLUSH);
    }
  }

 private:
  z_stream stream_{};
  uint64_t room_bytes_;
  int status_;
};

// By "Frame_Header_Descriptor" in RFC 8878. libtiff itself writes no checksum.
constexpr size_t zstd_start_bytes = 5;
bool promises_checksum(std::string_view start) {
  return start.size() >= zstd_start_bytes && (start[4] & 4) != 0;
}

// Like an Inflater. A block without a checksum passes at once.
class ZstdDecoder {
 public:
  explicit ZstdDecoder(uint64_t room_bytes) : room_bytes_(room_bytes) {}

  [[nodiscard]] bool wants_more() const {
    return status_ != 0 && ZSTD_isError(status_) == 0 && total_bytes_ <= room_bytes_;
  }
  [[nodiscard]] bool has_passed() const { return status_ == 0; }

  void add(std::string_view piece) {
    if (!context_) {
      if (!promises_checksum(piece)) return void(status_ = 0);
      context_.reset(ZSTD_createDCtx());
      if (!context_) throw std::bad_alloc();
    }
    std::array<char, 32 << 10> discarded;
    ZSTD_inBuffer in{piece.data(), piece.size(), 0};
    while (in.pos < in.size && wants_more()) {
      ZSTD_outBuffer out{discarded.data(), discarded.size(), 0};
      status_ = ZSTD_decompressStream(context_.get(), &out, &in);
      total_bytes_ += out.pos;
    }
  }

 private:
  std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context_{nullptr, ZSTD_freeDCtx};
  uint64_t room_bytes_;
  uint64_t total_bytes_ = 0;
  size_t status_ = 1;  // 0 at the end of the frame, if its checksum is right.
};

template <class Decoder>
bool passes(const std::string& path, const Block& block, File& file, std::string_view at_hand) {
  Decoder inflater(block.room_bytes);
  std::string piece;
  for (uint64_t done = 0; done < block.size_bytes && inflater.wants_more(); done += piece_bytes) {
    if (at_hand.size() == block.size_bytes) {
      inflater.add(at_hand.substr(done, piece_bytes));
      continue;
    }
    if (!file) file = open_file(path);
    if (!file || GDAL(VSIFSeekL)(file.get(), block.offset + done, SEEK_SET) != 0) break;
    piece.resize(std::min(piece_bytes, block.size_bytes - done));
    piece.resize(GDAL(VSIFReadL)(piece.data(), 1, piece.size(), file.get()));
    if (piece.empty()) break;
    inflater.add(piece);
  }
  return inflater.has_passed();
}

// Opens the file, unless `file` is open or `at_hand` holds the whole block.
Result<> check(const std::string& path, const Block& block, File& file,
               std::string_view at_hand = {}) {
  const auto method = block.is_zstd ? passes<ZstdDecoder> : passes<Inflater>;
  if (method(path, block, file, at_hand)) return {};
  return fail(Problem::bad_input,
              "Part of {} is missing, truncated or corrupt (the block at byte {} fails its "
              "checksum); fetch or export it again.",
              without_remote_prefix(path), block.offset);
}

Block block_at(TIFF* tiff, uint32_t index) {
  return {GDAL(TIFFGetStrileOffset)(tiff, index), GDAL(TIFFGetStrileByteCount)(tiff, index),
          room_for_block_bytes(tiff), is_zstd(tiff)};
}

// Null unless the file is a TIFF.
std::unique_ptr<TIFF, void (*)(TIFF*)> open_tiff(const std::string& path, const File& file) {
  const auto read = [](thandle_t handle, void* bytes, tmsize_t count) -> tmsize_t {
    return GDAL(VSIFReadL)(bytes, 1, count, static_cast<VSILFILE*>(handle));
  };
  const auto write = [](thandle_t, void*, tmsize_t) -> tmsize_t { return 0; };
  const auto seek = [](thandle_t handle, toff_t offset, int whence) -> toff_t {
    GDAL(VSIFSeekL)(static_cast<VSILFILE*>(handle), offset, whence);
    return GDAL(VSIFTellL)(static_cast<VSILFILE*>(handle));
  };
  const auto close = [](thandle_t) { return 0; };
  const auto size = [](thandle_t handle) -> toff_t {
    auto* open = static_cast<VSILFILE*>(handle);
    const vsi_l_offset before = GDAL(VSIFTellL)(open);
    GDAL(VSIFSeekL)(open, 0, SEEK_END);
    const vsi_l_offset end = GDAL(VSIFTellL)(open);
    GDAL(VSIFSeekL)(open, before, SEEK_SET);
    return end;
  };
  return {file ? GDAL(TIFFClientOpen)(path.c_str(), "rm", file.get(), read, write, seek, close,
                                      size, nullptr, nullptr)
               : nullptr,
          GDAL(TIFFClose)};
}

std::vector<Block> blocks_of(const std::string& path) {
  const ErrorTrap ignored;  // GDAL will not read an image that libtiff cannot find.
  const File file = open_file(path);
  const auto opened = open_tiff(path, file);
  TIFF* tiff = opened.get();
  std::vector<Block> blocks;
  for (bool more = tiff != nullptr; more; more = GDAL(TIFFReadDirectory)(tiff) != 0) {
    if (!is_deflated(tiff) && !is_zstd(tiff)) continue;
    const uint32_t count =
        (GDAL(TIFFIsTiled)(tiff) != 0 ? GDAL(TIFFNumberOfTiles) : GDAL(TIFFNumberOfStrips))(tiff);
    for (uint32_t index = 0; index < count; ++index) {
      if (const Block block = block_at(tiff, index); block.size_bytes > 0) blocks.push_back(block);
    }
  }
  std::ranges::sort(blocks, {}, &Block::offset);
  return blocks;
}

}  // namespace

bool starts_as_tiff(std::string_view start) {
  using namespace std::string_view_literals;
  return std::set{"II*\0"sv, "MM\0*"sv, "II+\0"sv, "MM\0+"sv}.contains(start.substr(0, 4));
}

bool is_deflated(TIFF* tiff) {
  uint16_t compression = 0;
  uint16_t order = 0;
  GDAL(TIFFGetFieldDefaulted)(tiff, TIFFTAG_COMPRESSION, &compression);
  GDAL(TIFFGetFieldDefaulted)(tiff, TIFFTAG_FILLORDER, &order);
  return (compression == COMPRESSION_ADOBE_DEFLATE || compression == COMPRESSION_DEFLATE) &&
         order == FILLORDER_MSB2LSB;
}

bool is_zstd(TIFF* tiff) {
  uint16_t compression = 0;
  GDAL(TIFFGetFieldDefaulted)(tiff, TIFFTAG_COMPRESSION, &compression);
  return compression == COMPRESSION_ZSTD;
}

bool zstd_block_passes(TIFF* tiff, uint32_t index) {
  const Block block = block_at(tiff, index);
  if (block.size_bytes < zstd_start_bytes) return true;  // It is left out, or libtiff will object.
  const auto read_raw =
      GDAL(TIFFIsTiled)(tiff) != 0 ? GDAL(TIFFReadRawTile) : GDAL(TIFFReadRawStrip);
  std::string packed(zstd_start_bytes, '\0');
  if (read_raw(tiff, index, packed.data(), std::ssize(packed)) < 0) return false;
  if (!promises_checksum(packed)) return true;
  packed.resize(std::min(block.size_bytes, block.room_bytes));
  if (read_raw(tiff, index, packed.data(), std::ssize(packed)) < 0) return false;
  ZstdDecoder decoder(block.room_bytes);
  decoder.add(packed);
  return decoder.has_passed();
}

uint64_t room_for_block_bytes(TIFF* tiff) {
  return 2 * (GDAL(TIFFIsTiled)(tiff) != 0 ? GDAL(TIFFTileSize) : GDAL(TIFFStripSize))(tiff) + 1024;
}

Result<> check_block(TIFF* tiff, uint32_t index) {
  const Block block = block_at(tiff, index);
  File file;
  return block.size_bytes == 0 ? Result<>() : check(GDAL(TIFFFileName)(tiff), block, file);
}

DeflatedBlocks::DeflatedBlocks(std::string path)
    : path_(std::move(path)), blocks_(blocks_of(path_)), has_passed_(blocks_.size()) {}

Result<> DeflatedBlocks::check_read(uint64_t offset, std::string_view bytes) {
  File file;
  const size_t next =
      std::ranges::upper_bound(blocks_, offset, {}, &Block::offset) - blocks_.begin();
  for (size_t i = next == 0 ? 0 : next - 1;
       i < blocks_.size() && blocks_[i].offset < offset + bytes.size(); ++i) {
    const Block& block = blocks_[i];
    if (has_passed_[i] || block.offset + block.size_bytes <= offset) continue;
    TRY(check(path_, block, file,
              block.offset < offset ? "" : bytes.substr(block.offset - offset, block.size_bytes)));
    has_passed_[i] = true;
  }
  return {};
}

Result<> DeflatedBlocks::check_all() {
  File file;
  for (const Block& block : blocks_) TRY(check(path_, block, file));
  return {};
}

}  // namespace patchcensus
