// Reads a column chunk as chunk_writer.h writes it, a page at a time.
#pragma once

#include "table/page.h"
#include "table/schema.h"

namespace patchcensus {

class ChunkReader {
 public:
  // Requires: `bytes` outlive the reader.
  ChunkReader(ColumnType type, std::string_view bytes) : type_(type), in_(bytes) {}

  // Returns the number of rows, or zero if the chunk is malformed or has no more pages.
  // Requires: `values` are empty and suit the column's type.
  [[nodiscard]] size_t read_next_page(ColumnValues& values);

  [[nodiscard]] bool finished() const { return in_.finished(); }

 private:
  void decode(const ParquetPage& page, Reader& body, IntegerValues& values);
  void decode(const ParquetPage& page, Reader& body, RealValues& values);
  void decode(const ParquetPage& page, Reader& body, TextValues& runs);
  static void decode(const ParquetPage& page, Reader& body, PointValues& points);
  static void decode(const ParquetPage& page, Reader& body, PolygonValues& polygons);

  template <class Number>
  void decode_numbers(PageEncoding encoding, Reader& body, Number* numbers, size_t count);
  bool decode_indexes(PageEncoding encoding, Reader& body, size_t count, size_t dictionary_size);
  void read_dictionary(const ParquetPage& page);
  uint64_t read_plain(Reader& in) const;

  ColumnType type_;
  Reader in_;
  std::string buffer_;
  std::vector<uint32_t> indexes_;
  std::vector<uint64_t> numbers_;  // The dictionary is one of these two.
  std::vector<std::string> texts_;
};

}  // namespace patchcensus
