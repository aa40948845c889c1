// Whole Parquet files in memory, for tests.
#pragma once

#include "table/csv_rows.h"
#include "table/patch_columns.h"
#include "table/row_group.h"

namespace patchcensus {

// `add_rows` is given a PatchRows.
std::string parquet_file_of(const TableForm& form, auto add_rows) {
  std::string file(parquet_magic);
  ParquetFooter footer{.schema = patch_schema(form), .metadata = {{"a key", "its value"}}};
  if (form.outlines) {
    footer.metadata["geo"] = R"({"columns": {"geometry": {"geometry_types": ["MultiPolygon"]}}})";
  }
  RowGroupWriter groups(footer.schema, [&](RowGroup group) -> Result<> {
    file += group.bytes;
    footer.groups.push_back(std::move(group.info));
    return {};
  });
  PatchRows rows(form, [&](const TableBatch& batch) { return groups.add(batch); });
  add_rows(rows);
  return rows.flush() && groups.flush() ? file + encode_footer(footer) : "";
}

// With its header.
inline Result<std::string> csv_of_parquet(std::string_view file) {
  TRY_ASSIGN(const uint64_t size, footer_bytes(file));
  if (size > file.size()) return fail(Problem::damaged, "is cut short");
  TRY_ASSIGN(const ParquetFooter footer, decode_footer(file.substr(file.size() - size)));
  Reader in(file.substr(parquet_magic.size()));
  std::string csv = csv_header(footer.schema);
  for (const RowGroupInfo& group : footer.groups) {
    TRY_ASSIGN(const auto rows, row_group_as_csv(footer.schema, group, in.raw(group.size_bytes())));
    csv += rows;
  }
  return csv;
}

// Without a header, and without passing through Parquet.
inline std::string csv_of(const PatchList& patches, const TableForm& form,
                          const std::string& region = "") {
  std::string csv;
  PatchRows rows(form, [&](const TableBatch& batch) -> Result<> {
    append_csv(batch, csv);
    return {};
  });
  return rows.add(patches, region) && rows.flush() ? csv : "";
}

}  // namespace patchcensus
