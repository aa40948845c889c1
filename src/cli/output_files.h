// The files that take a job's outputs on this machine. A raster is a GeoTIFF. A table is CSV,
// Parquet, or a layer in any OGR format, by its extension.
#pragma once

#include "census/report.h"
#include "cli/output_file.h"
#include "outputs/outputs.h"

namespace patchcensus {

enum class TableFormat { csv, parquet, layer };

// A pipe, a device or a name without an extension takes CSV, unless the name ends in .parquet.
[[nodiscard]] TableFormat table_format_of(const std::string& path);

// Fails unless `path` is fit for a GeoTIFF.
[[nodiscard]] Result<> check_raster_path(const std::string& path);

// Prints the result of a command whose outputs have been published: to stderr, if one of them took
// stdout. A failure is then no Problem::bad_input, which would mean that no file has changed.
[[nodiscard]] Result<> print_after_outputs(const ResultDocument& result, const std::string& format,
                                           const std::vector<std::string>& outputs);

// Nothing appears at a path before it is published, unless it is a stream.
class OutputFiles {
 public:
  // Requires: `publication` outlives this.
  explicit OutputFiles(Publication& publication) : publication_(publication) {}

  // Requires: `map` outlives this.
  [[nodiscard]] Result<Destination> add(const std::string& path, const OutputForm& form,
                                        const MapInfo& map);

  // Once all has been written, this completes the files and closes them.
  [[nodiscard]] Result<> finish();

 private:
  Result<Destination> add_raster(const std::string& path, const RasterLayout& layout,
                                 const MapInfo& map);
  Result<Destination> add_parquet(const std::string& path, const TableSchema& schema,
                                  const MapInfo& map);
  Result<Destination> add_csv(const std::string& path, const TableSchema& schema);
  Result<Destination> add_layer(const std::string& path, const TableSchema& schema,
                                const MapInfo& map);

  Publication& publication_;
  std::vector<std::function<Result<>()>> finishers_;
};

}  // namespace patchcensus
