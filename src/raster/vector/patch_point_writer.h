// Streams patches as points to a GeoPackage, a shapefile or any other format that OGR writes.
//
// A patch's point is the centre of its first cell, which unlike its centroid always lies inside it.
// The table's columns become the fields.
#pragma once

#include <memory>
#include <string>

#include "base/result.h"
#include "grid/map_info.h"
#include "table/schema.h"

namespace patchcensus {

// Nothing appears at the path until finish() succeeds, which replaces what was there.
class PatchPointWriter {
 public:
  // The path's extension picks the format. Of the map, only its transform and its CRS matter.
  [[nodiscard]] static Result<std::unique_ptr<PatchPointWriter>> create(const std::string& path,
                                                                        const MapInfo& map,
                                                                        const TableSchema& schema);
  ~PatchPointWriter();

  // From one thread at a time. Requires: the batch has the schema's columns.
  [[nodiscard]] Result<> write(const TableBatch& batch);
  [[nodiscard]] Result<> finish();

 private:
  struct State;
  explicit PatchPointWriter(std::unique_ptr<State> state);

  std::unique_ptr<State> state_;
};

}  // namespace patchcensus
