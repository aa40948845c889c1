// The frame of a Parquet file:
//
//     PAR1 | row group | row group | ... | metadata | its size | PAR1
//                                          \_______ the footer _____/
//
// A row group's bytes do not depend on where it lies. So workers write row groups independently,
// and the file is only these in some order, followed by a footer that lists them.
#pragma once

#include <map>

#include "base/bytes.h"
#include "table/schema.h"

namespace patchcensus {

inline constexpr std::string_view parquet_magic = "PAR1";

// The size and the magic with which a file ends.
inline constexpr size_t parquet_tail_bytes = 8;

// A row group is complete at this many rows, and has less than a batch more.
inline constexpr size_t usual_row_group_rows = 1 << 18;
inline constexpr size_t max_row_group_rows = usual_row_group_rows + max_batch_rows;

// One with polygons is also complete once those take this much before compression.
inline constexpr size_t usual_polygon_bytes = 8 << 20;

struct ChunkInfo {
  uint64_t size_bytes = 0;
  uint64_t uncompressed_bytes = 0;
  uint64_t dictionary_bytes = 0;  // Zero if it begins with a data page.
  uint64_t nulls = 0;

  // Plainly encoded values, by which readers skip row groups. `most` is empty if there are none.
  std::string least;
  std::string most;
};

struct RowGroupInfo {
  uint64_t rows = 0;
  std::vector<ChunkInfo> chunks;  // One for each column, and they lie in that order.

  [[nodiscard]] uint64_t size_bytes() const;
};

struct ParquetFooter {
  TableSchema schema;
  std::vector<RowGroupInfo> groups;
  std::map<std::string, std::string> metadata;
};

// Requires: each group has a chunk for each column.
[[nodiscard]] std::string encode_footer(const ParquetFooter& footer);

// The size of the whole footer, from a file's last bytes.
// The errors of these two are Problem::damaged, with a phrase that can follow the file's name.
[[nodiscard]] Result<uint64_t> footer_bytes(std::string_view tail);

// Reads only what decoding the rows needs: of each chunk its sizes, and of no column its encoding.
[[nodiscard]] Result<ParquetFooter> decode_footer(std::string_view bytes);

}  // namespace patchcensus
