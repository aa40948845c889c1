// Orders the rows of a patch table so that Parquet stores them in fewer bytes.
//
// Four of the table's seven columns follow from a patch's size, and most patches have one of a few
// small sizes. With equal sizes side by side, those columns are long runs of one value
// (journal/parquet.md).
#pragma once

#include "table/schema.h"

namespace patchcensus {

// Sorts the batch roughly by size, and patches of one size from north to south. Rows stay among
// those of their region.
// Requires: both have the columns of one patch_schema, and `batch` has at least one row.
void order_by_size(const TableBatch& batch, TableBatch& ordered);

}  // namespace patchcensus
