// Typed rows as CSV. A null is an empty field, polygons are WKT, and points are left out.
#pragma once

#include "table/schema.h"

namespace patchcensus {

[[nodiscard]] std::string csv_header(const TableSchema& schema);

void append_csv(const TableBatch& batch, std::string& csv);

}  // namespace patchcensus
