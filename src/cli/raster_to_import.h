// The options that say what `import` and `open` read: a raster, and perhaps other classes for it.
#pragma once

#include "cli/job_options.h"
#include "cli/raster_options.h"

namespace patchcensus {

// Must stay where it is, and alive, until the command has run.
struct RasterToImport {
  // What it shares with a job. The imported map has these classes and names for good.
  Analysis shared{
      .name = "import",
      .options = {census_option("reclass"), census_option("group"), census_option("legend")}};
  JobOptions classes;
  RasterArgument raster;

  void add_to(CLI::App& command);

  [[nodiscard]] Result<std::shared_ptr<const CellSource>> open() const;
};

// With the job's classes and their names.
[[nodiscard]] Result<std::shared_ptr<const CellSource>> open_to_import(const RasterArgument& raster,
                                                                       Job job);

}  // namespace patchcensus
