// Writes a column chunk: one column of one row group, as an optional dictionary page and then a
// data page for each batch.
#pragma once

#include <map>
#include <optional>
#include <span>

#include "table/dictionary.h"
#include "table/footer.h"
#include "table/page.h"

namespace patchcensus {

class ChunkWriter {
 public:
  explicit ChunkWriter(const TableColumn& column)
      : type_(column.type), encoding_(column.encoding) {}

  // Requires: there is at least one row, and the values suit the column's type.
  void add_page(const ColumnValues& values, size_t rows);

  [[nodiscard]] uint64_t uncompressed_bytes() const { return info_.uncompressed_bytes; }

  // Appends the chunk to `out`. The writer must not be used again.
  [[nodiscard]] ChunkInfo finish(Writer& out);

 private:
  PageEncoding encode(const IntegerValues& values, Writer& body);
  PageEncoding encode(const RealValues& values, Writer& body);
  PageEncoding encode(const TextValues& runs, Writer& body);
  static PageEncoding encode(const PointValues& points, Writer& body);
  static PageEncoding encode(const PolygonValues& polygons, Writer& body);

  template <class Number>
  PageEncoding encode_numbers(std::span<const Number> numbers, Writer& body);
  template <class Number>
  void extend_range(Number least, Number most);
  void write_plain(uint64_t word, Writer& out) const;
  void write_dictionary(Writer& out);
  void set_statistics();

  ColumnType type_;
  ColumnEncoding encoding_;
  Writer pages_;
  ChunkInfo info_;
  WordDictionary numbers_;
  std::map<std::string, uint32_t> texts_;               // Each with its index.
  std::optional<std::pair<uint64_t, uint64_t>> range_;  // The bits of the least and the most.
};

}  // namespace patchcensus
