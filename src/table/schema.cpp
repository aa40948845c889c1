#include "table/schema.h"

namespace patchcensus {
namespace {

ColumnValues no_values_of(ColumnType type) {
  if (type == ColumnType::real) return RealValues();
  if (type == ColumnType::text) return TextValues();
  if (type == ColumnType::point) return PointValues();
  return IntegerValues();
}

}  // namespace

TableBatch::TableBatch(const TableSchema& schema) {
  columns.reserve(schema.size());
  for (const TableColumn& column : schema) columns.push_back(no_values_of(column.type));
}

void TableBatch::clear() {
  rows = 0;
  for (ColumnValues& column : columns) std::visit([](auto& values) { values.clear(); }, column);
}

}  // namespace patchcensus
