// A table's columns, and a batch of its rows as typed values. Every output format starts from
// these.
#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <string>
#include <variant>
#include <vector>

#include "base/result.h"

namespace patchcensus {

enum class ColumnType { int32, int64, real, text, point, polygons };

// How Parquet stores a column. The choice changes only the file's size.
enum class ColumnEncoding {
  dictionary,  // For values that repeat.
  delta,       // For whole numbers that lie close to their neighbours.
  plain,
};

struct TableColumn {
  std::string name;
  ColumnType type = ColumnType::int64;
  ColumnEncoding encoding = ColumnEncoding::dictionary;
};

using TableSchema = std::vector<TableColumn>;

// Consecutive rows that have the same text.
struct TextRun {
  std::string text;
  size_t rows = 0;

  bool operator==(const TextRun&) const = default;
};

using IntegerValues = std::vector<int64_t>;  // For both widths.
using RealValues = std::vector<double>;      // NaN means null. No other type has nulls.
using TextValues = std::vector<TextRun>;
using PointValues = std::vector<std::array<double, 2>>;
using PolygonValues = std::vector<std::string>;  // Multipolygons, as little-endian WKB.
using ColumnValues =
    std::variant<IntegerValues, RealValues, TextValues, PointValues, PolygonValues>;

// Gives that many more rows of a column this text, made valid UTF-8 as Parquet requires.
void append_text(const std::string& text, size_t rows, ColumnValues& column);

// A batch has at most this many rows, so that it stays in a core's cache. It becomes one Parquet
// page in each column.
inline constexpr size_t max_batch_rows = 1 << 14;

struct TableBatch;
using TableBatchSink = std::function<Result<>(const TableBatch&)>;

struct TableBatch {
  // No rows, and the right kind of values for each column.
  explicit TableBatch(const TableSchema& schema);
  void clear();

  // Passes on its rows, if it has any, and clears them.
  [[nodiscard]] Result<> flush_to(const TableBatchSink& sink);

  size_t rows = 0;
  std::vector<ColumnValues> columns;
};

}  // namespace patchcensus
