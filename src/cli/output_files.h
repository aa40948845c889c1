// The files that take a job's outputs on this machine. A raster is a GeoTIFF. A table is CSV,
// Parquet, or a layer in any OGR format, by its extension.
#pragma once

#include "cli/output_file.h"
#include "outputs/outputs.h"

namespace patchcensus {

enum class TableFormat { csv, parquet, layer };

// A pipe, a device or a name without an extension takes CSV, unless the name ends in .parquet.
[[nodiscard]] TableFormat table_format_of(const std::string& path);

// Fails unless `path` is fit for a GeoTIFF, and free or allowed to be replaced.
[[nodiscard]] Result<> check_raster_path(const std::string& path, bool overwrite);

// Finishes a raster, without the statistics and overviews that a viewer kept of an old one.
[[nodiscard]] Result<> finish_raster(OutputFile& file);

// Nothing appears at a path until finish() is called, unless it is a pipe or a device.
class OutputFiles {
 public:
  // Requires: `map` outlives this.
  [[nodiscard]] Result<Destination> add(const std::string& path, const OutputForm& form,
                                        const MapInfo& map, bool overwrite);

  // Once all has been written.
  [[nodiscard]] Result<> finish();

 private:
  Result<Destination> add_raster(const std::string& path, const RasterLayout& layout,
                                 const MapInfo& map);
  Result<Destination> add_parquet(const std::string& path, const TableSchema& schema,
                                  const MapInfo& map);
  Result<Destination> add_csv(const std::string& path, const TableSchema& schema);
  Result<Destination> add_layer(const std::string& path, const TableSchema& schema,
                                const MapInfo& map);

  std::vector<std::function<Result<>()>> finishers_;
};

}  // namespace patchcensus
