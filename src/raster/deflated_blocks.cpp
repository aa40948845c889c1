#include "raster/deflated_blocks.h"

#define ZLIB_CONST
#include <zlib.h>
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

// Opens the file, unless `file` is open or `at_hand` holds the whole block.
Result<> check(const std::string& path, const Block& block, File& file,
               std::string_view at_hand = {}) {
  Inflater inflater(block.room_bytes);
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
  if (inflater.has_passed()) return {};
  return fail(Problem::bad_input,
              "Part of {} is missing, truncated or corrupt (the block at byte {} fails its "
              "checksum); fetch or export it again.",
              without_remote_prefix(path), block.offset);
}

Block block_at(TIFF* tiff, uint32_t index) {
  return {GDAL(TIFFGetStrileOffset)(tiff, index), GDAL(TIFFGetStrileByteCount)(tiff, index),
          room_for_block_bytes(tiff)};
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
    if (!is_deflated(tiff)) continue;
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
