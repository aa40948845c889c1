// A Parquet page: a Thrift header, and then one zstd frame.
//
// Each frame ends with zstd's own checksum. Every Parquet reader verifies that as it decompresses,
// whereas most ignore the format's optional CRC.
#pragma once

#include "base/bytes.h"

namespace patchcensus {

// The numbers are those of parquet.thrift.
enum class PageType { data = 0, dictionary = 2 };
enum class PageEncoding { plain = 0, rle = 3, delta_binary_packed = 5, rle_dictionary = 8 };

struct ParquetPage {
  PageType type = PageType::data;
  PageEncoding encoding = PageEncoding::plain;
  size_t values = 0;  // With the nulls.
  std::string_view body;
};

// Returns the size that the page would have without compression.
size_t write_page(Writer& out, const ParquetPage& page);

// The page's body points into `buffer`.
[[nodiscard]] ParquetPage read_page(Reader& in, std::string& buffer);

// A point as well-known binary begins with these bytes (little-endian, type 1), and then x and y.
inline constexpr std::string_view wkb_point_opening{"\1\1\0\0\0", 5};
inline constexpr uint32_t wkb_point_bytes = wkb_point_opening.size() + 2 * sizeof(double);

}  // namespace patchcensus
