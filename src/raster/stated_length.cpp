#include "raster/stated_length.h"

#include <algorithm>
#include <array>
#include <cctype>
#include <vector>

#include "base/text.h"
#include "raster/archive_member.h"
#include "raster/blocks.h"
#include "raster/vrt/vrt_xml.h"

namespace patchcensus {
namespace {

uint64_t padded(uint64_t bytes) {
  return (bytes + 3) / 4 * 4;
}

// Reads the header of a classic netCDF file, as "NetCDF File Format Specifications" lays it out.
// Past the end of the file every number is 0, which ends each list.
class ClassicHeader {
 public:
  explicit ClassicHeader(const std::string& path) : file_(open_file(path)) {}

  // Where the last value ends. 0 for netCDF-4, whose library checks that itself.
  [[nodiscard]] uint64_t length_bytes() {
    constexpr uint64_t letters_cdf = 0x434446;
    if (!file_ || number(3) != letters_cdf) return 0;
    version_ = number(1);
    const uint64_t records = count();
    std::vector<uint64_t> dimensions;
    for (uint64_t left = list(); left > 0 && !ended_; --left) {
      skip(count());  // Its name.
      dimensions.push_back(count());
    }
    skip_attributes();
    std::vector<Variable> in_records;
    uint64_t end = 0;
    for (uint64_t left = list(); left > 0 && !ended_; --left) {
      const Variable each = variable(dimensions);
      if (each.is_in_records) {
        in_records.push_back(each);
      } else {
        end = std::max(end, each.start + each.bytes);
      }
    }
    const bool is_streamed = records == UINT32_MAX || records == UINT64_MAX;
    if (in_records.empty() || records == 0 || is_streamed) return end;
    uint64_t record_bytes = 0;
    for (const Variable& each : in_records) {
      record_bytes += in_records.size() == 1 ? each.bytes : padded(each.bytes);
    }
    return in_records.back().start + (records - 1) * record_bytes + in_records.back().bytes;
  }

 private:
  struct Variable {
    uint64_t start = 0;
    uint64_t bytes = 1;  // In one record, if it has records.
    bool is_in_records = false;
  };

  Variable variable(const std::vector<uint64_t>& dimensions) {
    Variable found;
    skip(count());
    for (uint64_t left = count(); left > 0 && !ended_; --left) {
      const uint64_t index = count();
      const uint64_t size = index < dimensions.size() ? dimensions[index] : 1;
      found.is_in_records |= size == 0;
      found.bytes *= std::max<uint64_t>(size, 1);
    }
    skip_attributes();
    found.bytes *= value_bytes();
    count();  // Its size, which overflows at 4 GiB.
    found.start = number(version_ == 1 ? 4 : 8);
    return found;
  }

  void skip_attributes() {
    for (uint64_t left = list(); left > 0 && !ended_; --left) {
      skip(count());
      const uint64_t each = value_bytes();
      skip(each * count());
    }
  }

  uint64_t value_bytes() {
    constexpr std::array<uint64_t, 12> of_type{0, 1, 1, 2, 4, 4, 8, 1, 2, 4, 8, 8};
    const uint64_t type = number(4);
    return type < of_type.size() ? of_type[type] : 0;
  }

  // The number of items, which follows a tag.
  uint64_t list() {
    number(4);
    return count();
  }

  uint64_t count() { return number(version_ == 5 ? 8 : 4); }

  uint64_t number(int bytes) {
    uint64_t value = 0;
    for (uint8_t byte = 0; bytes > 0; --bytes) {
      ended_ |= GDAL(VSIFReadL)(&byte, 1, 1, file_.get()) != 1;
      value = value << 8 | byte;
    }
    return ended_ ? 0 : value;
  }

  void skip(uint64_t bytes) {
    ended_ |= GDAL(VSIFSeekL)(file_.get(), padded(bytes), SEEK_CUR) != 0;
  }

  File file_;
  uint64_t version_ = 1;
  bool ended_ = false;
};

// If it is compressed, of its contents.
uint64_t length_of_envi(GDALDatasetH dataset) {
  const auto number = [&](const char* key) {
    return parse_number<uint64_t>(text_of(GDAL(GDALGetMetadataItem)(dataset, key, "ENVI")))
        .value_or(0);
  };
  GDALRasterBandH band = GDAL(GDALGetRasterBand)(dataset, 1);
  return number("header_offset") +
         rect_of(band).cell_count() * value_bytes_of(band) * GDAL(GDALGetRasterCount)(dataset);
}

uint64_t length_of_pcraster(GDALDatasetH dataset) {
  constexpr uint64_t header_bytes = 256;
  GDALRasterBandH band = GDAL(GDALGetRasterBand)(dataset, 1);
  return header_bytes + rect_of(band).cell_count() * value_bytes_of(band);
}

// By "The Database Header" of SQLite, which reads the rest of a last page as zeros.
uint64_t length_of_sqlite(const std::string& path) {
  std::string header(100, '\0');
  const File file = open_file(path);
  if (!file || GDAL(VSIFReadL)(header.data(), header.size(), 1, file.get()) != 1) return 0;
  const auto number = [&](size_t start, size_t bytes) {
    uint64_t value = 0;
    for (const uint8_t byte : header.substr(start, bytes)) value = value << 8 | byte;
    return value;
  };
  const bool is_up_to_date = number(24, 4) == number(92, 4);
  if (!header.starts_with("SQLite format 3") || !is_up_to_date) return 0;
  return (number(16, 2) == 1 ? 65'536 : number(16, 2)) * number(28, 4);
}

// GDAL reads any other word as 0, in a cell or as the no-data value. `word` is in lower case.
bool is_read_rightly(std::string_view word, bool has_floats, bool is_esris) {
  if (word.find_first_not_of("0123456789+-.,e") == word.npos) {
    return word.find_first_of("0123456789") != word.npos;
  }
  return has_floats && (word.find("nan") != word.npos || word.find("inf") != word.npos ||
                        (is_esris && word == "null"));
}

// `word` is in lower case. A byte beyond ASCII may be of a byte order mark, and XYZ has comments.
bool begins_a_line_of_the_header(std::string_view word) {
  const auto first = static_cast<unsigned char>(word[0]);
  return (std::isalpha(first) != 0 || first > 127 || first == '/' || first == '"') &&
         word != "null" && !word.starts_with("nan") && !word.starts_with("inf");
}

// GDAL notices any missing value but the last, and no surplus. An XYZ file states no size.
Result<> check_values_of_ascii_grid(GDALDatasetH dataset) {
  constexpr size_t longest_word_bytes = 24;
  const std::string path = main_file_of(dataset);
  const File file = open_file(path);
  if (!file) return {};
  GDALRasterBandH band = GDAL(GDALGetRasterBand)(dataset, 1);
  const uint64_t needed = rect_of(band).cell_count();
  const bool has_floats = GDAL(GDALDataTypeIsInteger)(GDAL(GDALGetRasterDataType)(band)) == 0;
  const bool is_esris = driver_of(dataset) == "AAIGrid";
  const bool is_xyz = driver_of(dataset) == "XYZ";
  std::string piece(1 << 20, '\0');
  std::string word;
  std::string key;  // Of this line of the header.
  std::string misread;
  bool is_in_header = true;
  uint64_t values = 0;
  const auto end_word = [&] {
    const std::string lower = in_lower_case(word);
    if (is_in_header && key.empty()) {
      is_in_header = begins_a_line_of_the_header(lower);
      if (is_in_header) return void(key = lower);
    }
    const bool is_marker = (key == "nodata_value" || key == "null:") && lower != "nan";
    const bool is_sound = is_read_rightly(lower, has_floats, is_esris);
    // Words after the last cell are never read.
    const bool is_value = !is_in_header && (is_xyz || is_sound || values < needed);
    if (is_value) ++values;
    if ((is_value || is_marker) && !is_sound && misread.empty()) misread = word;
  };
  const auto add = [&](char letter) {
    if (static_cast<unsigned char>(letter) > ' ' && !(is_xyz && (letter == ',' || letter == ';'))) {
      return word.size() < longest_word_bytes ? word.push_back(letter) : void();
    }
    if (!word.empty()) end_word();
    if (letter == '\n' || letter == '\r') key.clear();
    word.clear();
  };
  while (const size_t count = GDAL(VSIFReadL)(piece.data(), 1, piece.size(), file.get())) {
    std::for_each_n(piece.begin(), count, add);
  }
  add(' ');
  if (!misread.empty()) {
    return fail(Problem::bad_input,
                "{0} holds the word {1}, which GDAL would read as 0; if it means no-data, replace "
                "each {1} with -9999, and pass --nodata -9999.",
                without_remote_prefix(path), misread);
  }
  if (values == needed || is_xyz) return {};
  if (values > needed) {
    return fail(
        Problem::bad_input,
        "{} has {} values, but its header says {}; correct its numbers of columns and rows.",
        without_remote_prefix(path), values, needed);
  }
  return fail(Problem::bad_input,
              "{} is cut short: it has {} of its {} values; fetch or export it again.",
              without_remote_prefix(path), values, needed);
}

Result<> check_length(const std::string& path, uint64_t needed) {
  VSIStatBufL facts;
  if (GDAL(VSIStatL)(path.c_str(), &facts) != 0 || std::cmp_greater_equal(facts.st_size, needed)) {
    return {};
  }
  return fail(Problem::bad_input,
              "{} is cut short: it has {} of its {} bytes; fetch or export it again.",
              without_remote_prefix(path), facts.st_size, needed);
}

// A negative step between cells or rows counts as 0 here, since it leads towards the file's start.
Result<> check_raw_bands(GDALDatasetH vrt) {
  const Xml xml = xml_of(vrt);
  int number = 0;
  for (const CPLXMLNode* element : children_of(xml.get())) {
    if (std::string_view(element->pszValue) != "VRTRasterBand") continue;
    GDALRasterBandH band = GDAL(GDALGetRasterBand)(vrt, ++number);
    const CPLXMLNode* file = child_of(element, "SourceFilename");
    if (text_at(element, "subClass") != "VRTRawRasterBand" || !file || !band) continue;
    const auto bytes = [&](const char* key) {
      return parse_number<uint64_t>(text_at(element, key)).value_or(0);
    };
    const Rect all = rect_of(band);
    const std::string path = source_path(file, folder_of(vrt));
    TRY(check_archive_member(path));
    TRY(check_length(path, bytes("ImageOffset") + bytes("LineOffset") * (all.rows - 1) +
                               bytes("PixelOffset") * (all.cols - 1) + value_bytes_of(band)));
  }
  return {};
}

}  // namespace

Result<> check_stated_length(GDALDatasetH dataset) {
  const std::string driver = driver_of(dataset);
  if (driver == "AAIGrid" || driver == "GRASSASCIIGrid" || driver == "XYZ") {
    return check_values_of_ascii_grid(dataset);
  }
  if (driver == "VRT") return check_raw_bands(dataset);
  const bool is_sqlite = driver == "GPKG" || driver == "MBTiles" || driver == "Rasterlite";
  if (driver != "ENVI" && driver != "netCDF" && driver != "PCRaster" && !is_sqlite) return {};
  const std::string path = main_file_of(dataset);
  const uint64_t needed = is_sqlite              ? length_of_sqlite(path)
                          : driver == "PCRaster" ? length_of_pcraster(dataset)
                          : driver == "ENVI"     ? length_of_envi(dataset)
                                                 : ClassicHeader(path).length_bytes();
  const std::string compression =
      text_of(GDAL(GDALGetMetadataItem)(dataset, "file_compression", "ENVI"));
  if (driver == "ENVI" && parse_number<uint64_t>(compression).value_or(0) != 0) {
    TRY(check_archive_member("/vsigzip/" + path));
    return check_length("/vsigzip/" + path, needed);
  }
  return check_length(path, needed);
}

}  // namespace patchcensus
