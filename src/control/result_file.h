// The head of a job's result: the one object that names all its parts, and those of its patch
// table.
#pragma once

#include <string>
#include <vector>

#include "cluster/runner.h"
#include "store/store.h"

namespace patchcensus {

struct ResultFile {
  std::string document;  // JSON, served as it is, so every node gives the same bytes.

  // Ends with the footer. Empty if the job kept no table.
  std::vector<TablePart> table;

  // The regions, which the document lacks.
  RegionEntries entries;
};

// These block. `folder` is the attempt's.
[[nodiscard]] Result<> write_result(Store& store, const std::string& folder,
                                    const ResultFile& result);

// An object that is missing or altered is Problem::damaged, and the sentence names it.
[[nodiscard]] Result<ResultFile> read_result(Store& store, const std::string& folder);

// The part's bytes within the Parquet file.
[[nodiscard]] Result<std::string> read_table_part(Store& store, const TablePart& part);

// It has a row group for each part but the last. Requires: `table` is not empty.
[[nodiscard]] Result<ParquetFooter> read_table_footer(Store& store,
                                                      const std::vector<TablePart>& table);

}  // namespace patchcensus
