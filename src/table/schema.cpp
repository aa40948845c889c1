#include "table/schema.h"

#include "base/valid_text.h"

namespace patchcensus {
namespace {

ColumnValues no_values_of(ColumnType type) {
  if (type == ColumnType::real) return RealValues();
  if (type == ColumnType::text) return TextValues();
  if (type == ColumnType::point) return PointValues();
  if (type == ColumnType::polygons) return PolygonValues();
  return IntegerValues();
}

}  // namespace

void append_text(const std::string& text, size_t rows, ColumnValues& column) {
  auto& runs = std::get<TextValues>(column);
  std::string valid = valid_text(text);
  if (runs.empty() || runs.back().text != valid) runs.push_back({std::move(valid)});
  runs.back().rows += rows;
}

TableBatch::TableBatch(const TableSchema& schema) {
  columns.reserve(schema.size());
  for (const TableColumn& column : schema) columns.push_back(no_values_of(column.type));
}

void TableBatch::clear() {
  rows = 0;
  for (ColumnValues& column : columns) std::visit([](auto& values) { values.clear(); }, column);
}

Result<> TableBatch::flush_to(const TableBatchSink& sink) {
  if (rows > 0) TRY(sink(*this));
  clear();
  return {};
}

}  // namespace patchcensus
