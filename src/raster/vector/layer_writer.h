// Streams a table to a GeoPackage, a shapefile or any other format that OGR writes. Its columns
// become the fields, and row_geometry.h gives each row its geometry.
#pragma once

#include <memory>
#include <string>

#include "base/result.h"
#include "grid/map_info.h"
#include "raster/publishing/staged_output.h"
#include "table/schema.h"

namespace patchcensus {

// A layer that would lose its rows, its geometry or its CRS in the chosen format is an error.
class LayerWriter {
 public:
  // The output's extension picks the format. Of the map, it uses only what map_of_table gives.
  // Requires: `output` outlives the writer.
  [[nodiscard]] static Result<std::unique_ptr<LayerWriter>> create(const StagedOutput& output,
                                                                   const MapInfo& map,
                                                                   const TableSchema& schema);
  ~LayerWriter();

  // From one thread at a time. Requires: the batch has the schema's columns.
  [[nodiscard]] Result<> write(const TableBatch& batch);

  // Completes the files and closes them.
  [[nodiscard]] Result<> finish();

 private:
  struct State;
  explicit LayerWriter(std::unique_ptr<State> state);

  std::unique_ptr<State> state_;
};

}  // namespace patchcensus
