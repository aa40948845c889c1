// The columns of the patch table. To add one, add a line to the list in patch_columns.cpp: CSV,
// Parquet, GeoPackage and the cluster's stored form all follow from that list.
#pragma once

#include <span>

#include "grid/map_info.h"
#include "grid/patch_batch.h"
#include "table/schema.h"

namespace patchcensus {

// What decides a table's columns and their units.
struct TableForm {
  CellSize cell;
  bool cores = false;    // Whether it has columns for core areas.
  int64_t map_cols = 0;  // Zero unless it has a column of ids.
  bool regions = false;  // Whether a column names the region.
  bool points = false;   // Whether it has a geometry column, which makes it GeoParquet.
  Geotransform transform{0, 1, 0, 0, 0, 1};
  std::string crs_wkt;
  std::vector<std::string> measured;  // Names for the first values of each row of a PatchList.
  bool outlines = false;  // Whether it has a geometry column of those, in place of points.
};

[[nodiscard]] TableSchema patch_schema(const TableForm& form);

// Turns patches into batches of typed rows, in the same order. For one thread at a time.
class PatchRows {
 public:
  // `sink` gets each batch once it is full.
  PatchRows(TableForm form, TableBatchSink sink);

  // The region is ignored unless the form has regions.
  [[nodiscard]] Result<> add(const PatchList& patches, const std::string& region = "");
  // Requires: the form has no measured columns.
  [[nodiscard]] Result<> add(const PatchBatch& patches, const std::string& region = "");
  // Requires: the form has outlines. Only this method may then be used.
  [[nodiscard]] Result<> add(const PatchList& patches, std::span<const std::string> outlines,
                             const std::string& region);

  // Passes on the rows that are still waiting, if there are any.
  [[nodiscard]] Result<> flush() {
    outline_bytes_ = 0;
    return batch_.flush_to(sink_);
  }

 private:
  template <class Patches>
  Result<> add_rows(const Patches& patches, const std::string& region);

  TableForm form_;
  TableBatchSink sink_;
  TableBatch batch_;
  size_t outline_bytes_ = 0;    // In the batch.
  std::vector<uint32_t> kept_;  // The entries of a PatchBatch that are not gaps.
};

}  // namespace patchcensus
