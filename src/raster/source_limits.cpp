#include "raster/source_limits.h"

#include <cpl_vsi.h>
#include <cctype>
#include <set>

#include "raster/blocks.h"
#include "raster/deflate.h"
#include "raster/tiff_blocks.h"

namespace patchcensus {
namespace {

constexpr uint64_t largest_block_bytes = uint64_t{4} << 30;
// A row of a map of the world at 1 m has 40 million cells.
constexpr uint64_t longest_row_bytes = 256 << 20;

constexpr size_t most_directories = 4'096;
constexpr uint64_t most_tag_bytes = 32 << 20;  // Of all directories, without their lists of blocks.

// How often a word may stand in the XML. A table of all 65,536 codes with 23 columns passes.
struct WordLimit {
  std::string_view word;
  uint64_t most = 0;
  // GDAL compares the names of these with each other, so the longer the text, the fewer there may
  // be. At this product of their number and its bytes, that takes a few seconds.
  uint64_t most_times_bytes = UINT64_MAX;
};
constexpr WordLimit word_limits[] = {{"<", 3'200'000},
                                     {"=", 400'000},
                                     {"domain", 5'000, 4'000'000'000},
                                     {"item", 100'000, 1'000'000'000'000},
                                     {"mdi", 100'000, 1'000'000'000'000},
                                     {"row", 150'000},
                                     {"fielddefn", 4'000}};

struct BlockSizes {
  uint64_t row_bytes = 0;  // These two count all the bands that are stored together.
  uint64_t block_bytes = 0;
  uint64_t memory_bytes = 0;  // To read one block.
};

// libtiff's decoder for faxes keeps the runs of two rows.
uint64_t decoder_bytes_per_col(TIFF* tiff) {
  uint16_t compression = 0;
  GDAL(TIFFGetFieldDefaulted)(tiff, TIFFTAG_COMPRESSION, &compression);
  const bool is_fax = compression == COMPRESSION_CCITTRLE || compression == COMPRESSION_CCITTRLEW ||
                      compression == COMPRESSION_CCITTFAX3 || compression == COMPRESSION_CCITTFAX4;
  return is_fax ? 16 : 0;
}

BlockSizes sizes_of(GDALRasterBandH band) {
  const auto [cols, rows] = block_of(band);
  const uint64_t own_row_bytes = cols * value_bytes_of(band);
  TIFF* tiff = is_geotiff(band) ? tiff_of(band) : nullptr;
  if (tiff == nullptr) return {own_row_bytes, std::min(own_row_bytes, largest_block_bytes) * rows};
  const bool tiled = GDAL(TIFFIsTiled)(tiff) != 0;
  const uint64_t row_bytes =
      std::max(own_row_bytes, (tiled ? GDAL(TIFFTileRowSize64) : GDAL(TIFFScanlineSize64))(tiff));
  const uint64_t block_bytes = std::min(row_bytes, largest_block_bytes) * rows;
  // Interleaved bands are decoded together, and then one is copied out. A small block is first
  // inflated into a buffer of twice its size. libtiff holds the block as it is stored too, and an
  // offset and a size for every block of the file.
  const uint64_t check_bytes = block_bytes <= most_bytes_inflated_at_once ? 2 * block_bytes : 0;
  const uint64_t copy_bytes = row_bytes > own_row_bytes ? own_row_bytes * rows + check_bytes : 0;
  const uint64_t blocks = (tiled ? GDAL(TIFFNumberOfTiles) : GDAL(TIFFNumberOfStrips))(tiff);
  const uint64_t stored_bytes =
      std::min(GDAL(TIFFGetStrileByteCount)(tiff, 0), largest_block_bytes);
  const uint64_t decoder_bytes = cols * decoder_bytes_per_col(tiff);
  return {row_bytes, block_bytes,
          block_bytes + copy_bytes + stored_bytes + decoder_bytes + 16 * blocks};
}

// Reads the directories of a classic TIFF or a BigTIFF. Past the end of the file it reads zeros.
class DirectoryWalk {
 public:
  explicit DirectoryWalk(VSILFILE* file) : file_(file), is_big_endian_(bytes_at(0, 2) == "MM") {}

  [[nodiscard]] Result<> run() {
    const std::string head = bytes_at(0, 16);
    const uint64_t version = number_in(head.substr(2, 2));
    if (version != TIFF_VERSION_CLASSIC && version != TIFF_VERSION_BIG) return {};
    word_ = version == TIFF_VERSION_BIG ? 8 : 4;
    TRY(note_directory(number_in(head.substr(word_, word_))));
    while (!to_read_.empty()) {
      const uint64_t offset = to_read_.back();
      to_read_.pop_back();
      TRY(read_directory(offset));
    }
    return check_amount_of_metadata(metadata_);
  }

 private:
  [[nodiscard]] std::string bytes_at(uint64_t offset, size_t count) const {
    std::string bytes(count, '\0');
    GDAL(VSIFSeekL)(file_, offset, SEEK_SET);
    GDAL(VSIFReadL)(bytes.data(), 1, count, file_);
    return bytes;
  }

  [[nodiscard]] uint64_t number_in(std::string_view bytes) const {
    uint64_t number = 0;
    for (size_t i = 0; i < bytes.size(); ++i) {
      number = number << 8 | static_cast<uint8_t>(bytes[is_big_endian_ ? i : bytes.size() - 1 - i]);
    }
    return number;
  }

  [[nodiscard]] Result<> note_directory(uint64_t offset) {
    if (offset != 0 && seen_.insert(offset).second) to_read_.push_back(offset);
    if (seen_.size() <= most_directories) return {};
    return fail(Problem::bad_input, "it holds more than {} images", most_directories);
  }

  [[nodiscard]] Result<> spend(uint64_t count, uint64_t bytes_each) {
    tag_bytes_ += std::min(count, most_tag_bytes + 1) * bytes_each;
    if (tag_bytes_ <= most_tag_bytes) return {};
    return fail(Problem::bad_input, "its tags take more than {} MiB", most_tag_bytes >> 20);
  }

  [[nodiscard]] Result<> read_directory(uint64_t offset) {
    const size_t count_bytes = word_ == 8 ? 8 : 2;
    const size_t entry_bytes = 4 + 2 * word_;
    const uint64_t count = number_in(bytes_at(offset, count_bytes));
    TRY(spend(count, entry_bytes));
    const std::string bytes = bytes_at(offset + count_bytes, count * entry_bytes + word_);
    const std::string_view entries = bytes;
    for (size_t i = 0; i < count; ++i)
      TRY(read_entry(entries.substr(i * entry_bytes, entry_bytes)));
    return note_directory(number_in(entries.substr(count * entry_bytes)));
  }

  [[nodiscard]] Result<> read_entry(std::string_view entry) {
    constexpr uint64_t gdal_metadata_tag = 42112;
    const uint64_t tag = number_in(entry.substr(0, 2));
    if (tag == TIFFTAG_STRIPOFFSETS || tag == TIFFTAG_STRIPBYTECOUNTS ||
        tag == TIFFTAG_TILEOFFSETS || tag == TIFFTAG_TILEBYTECOUNTS) {
      return {};
    }
    const uint64_t type = std::min<uint64_t>(number_in(entry.substr(2, 2)), TIFF_IFD8 + 1);
    const size_t width = GDAL(TIFFDataWidth)(static_cast<TIFFDataType>(type));
    const uint64_t count = number_in(entry.substr(4, word_));
    TRY(spend(count, width));
    if (width == 0 || (tag != gdal_metadata_tag && tag != TIFFTAG_SUBIFD)) return {};
    const std::string_view place = entry.substr(4 + word_);
    const std::string values =
        count * width <= word_ ? std::string(place) : bytes_at(number_in(place), count * width);
    // libtiff takes numbers of any width for the letters of a text.
    for (size_t i = 0; i < count; ++i) {
      const uint64_t value = number_in(std::string_view(values).substr(i * width, width));
      if (tag == gdal_metadata_tag) {
        metadata_ += static_cast<char>(value);
      } else {
        TRY(note_directory(value));
      }
    }
    return {};
  }

  VSILFILE* file_;
  bool is_big_endian_;
  size_t word_ = 4;  // The bytes of an offset.
  std::set<uint64_t> seen_;
  std::vector<uint64_t> to_read_;
  uint64_t tag_bytes_ = 0;
  std::string metadata_;
};

}  // namespace

Result<> check_block_sizes(GDALRasterBandH band, const RasterOptions& options,
                           const std::string& name) {
  const BlockSizes sizes = sizes_of(band);
  if (sizes.row_bytes > longest_row_bytes || sizes.block_bytes > largest_block_bytes) {
    return fail(Problem::bad_input,
                "The header of {} claims rows of {} bytes in blocks of {} rows, and a row may have "
                "{} MiB and a block {} GiB; if the file is not damaged, export it in tiles.",
                name, sizes.row_bytes, block_of(band).rows, longest_row_bytes >> 20,
                largest_block_bytes >> 30);
  }
  if (!options.untrusted || sizes.memory_bytes <= options.memory_bytes) return {};
  return fail(
      Problem::bad_input,
      "The blocks of {} are so large or so many that reading one takes {} MiB, and a task "
      "may have {}; export it in tiles of 512 cells, import the file with the command line, "
      "or ask an admin to raise task_memory_bytes.",
      name, sizes.memory_bytes >> 20, options.memory_bytes >> 20);
}

Result<> check_tiff_directories(const std::string& gdal_path) {
  VSILFILE* file = GDAL(VSIFOpenL)(gdal_path.c_str(), "rb");
  if (file == nullptr) return {};
  Result<> outcome = DirectoryWalk(file).run();
  GDAL(VSIFCloseL)(file);
  return outcome;
}

Result<> check_amount_of_metadata(std::string_view xml) {
  std::string lower(xml);
  for (char& c : lower) c = static_cast<char>(std::tolower(static_cast<unsigned char>(c)));
  const auto count_of = [&](std::string_view word) {
    uint64_t count = 0;
    for (size_t at = lower.find(word); at != lower.npos; at = lower.find(word, at + 1)) ++count;
    return count;
  };
  for (const auto& [word, most_if_short, most_times_bytes] : word_limits) {
    const uint64_t most = std::min<uint64_t>(most_if_short, most_times_bytes / (xml.size() + 1));
    if (count_of(word) > most) {
      return fail(Problem::bad_input, "it has too much metadata, with '{}' over {} times", word,
                  most);
    }
  }
  // GDAL makes room for every column in every row. Each word stands twice, to open and to close.
  constexpr uint64_t most_table_cells = 7'500'000;
  if (count_of("row") * count_of("fielddefn") > 4 * most_table_cells) {
    return fail(Problem::bad_input, "it has too much metadata, with a table of over {} cells",
                most_table_cells);
  }
  return {};
}

}  // namespace patchcensus
