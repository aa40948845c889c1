// Gathers patches, and stores them as the row groups of a Parquet file. A part is named by its
// checksum, so attempts cannot overwrite each other, and a part belongs to the table only if the
// winning answer lists it.
#pragma once

#include "store/store.h"
#include "table/patch_columns.h"
#include "table/row_group.h"
#include "table/table_part.h"

namespace patchcensus {

class TableWriter {
 public:
  TableWriter(Store& store, const std::string& folder, const TableForm& form);
  TableWriter(const TableWriter&) = delete;
  TableWriter& operator=(const TableWriter&) = delete;

  // `patches` is a span of them, or a PatchBatch.
  [[nodiscard]] Result<> add(const auto& patches, const std::string& region = "") {
    return rows_.add(patches, region);
  }

  // Stores what is left, and adds all its parts to `table`.
  [[nodiscard]] Result<> finish(std::vector<TablePart>& table);

 private:
  std::vector<TablePart> parts_;
  RowGroupWriter groups_;
  PatchRows rows_;
};

// Makes a whole job's parts a Parquet file, by storing its footer and adding that as the last part.
[[nodiscard]] Result<> store_footer(Store& store, const std::string& folder, const TableForm& form,
                                    std::vector<TablePart>& table);

}  // namespace patchcensus
