#include "table/link_columns.h"

namespace patchcensus {

TableSchema link_schema(const TableForm& form) {
  TableSchema schema{
      {"class", ColumnType::int32},
      {"from_id", ColumnType::int64, ColumnEncoding::delta},
      {"to_id", ColumnType::int64, ColumnEncoding::delta},
      {form.cell.gives_metres() ? "distance_m" : "distance_cells", ColumnType::real}};
  for (const char* name : {"from_row", "from_col", "to_row", "to_col"}) {
    schema.push_back({name, ColumnType::int32, ColumnEncoding::delta});
  }
  if (form.regions) schema.push_back({"region", ColumnType::text});
  return schema;
}

Result<> LinkRows::add(std::span<const LinkRow> links, const std::string& region) {
  while (!links.empty()) {
    const size_t rows = std::min(links.size(), max_batch_rows - batch_.rows);
    for (const LinkRow& link : links.first(rows)) {
      ColumnValues* column = batch_.columns.data();
      const auto put = [&](auto... values) {
        (std::get<IntegerValues>(*column++).push_back(static_cast<int64_t>(values)), ...);
      };
      put(link.code, id_of(link.from, form_.map_cols), id_of(link.to, form_.map_cols));
      std::get<RealValues>(*column++).push_back(link.distance);
      const auto [from, to] = link.ends;
      put(row_of(from), col_of(from), row_of(to), col_of(to));
    }
    if (form_.regions) append_text(region, rows, batch_.columns.back());
    links = links.subspan(rows);
    batch_.rows += rows;
    if (batch_.rows == max_batch_rows) TRY(flush());
  }
  return {};
}

}  // namespace patchcensus
