// The options that name a map on this machine, for run, verify and import alike.
#pragma once

#include <memory>
#include <optional>

#include "cli/command.h"
#include "grid/reclass.h"
#include "grid/source.h"

namespace patchcensus {

struct RasterArgument {
  std::string path;
  std::optional<int> band;
  std::optional<std::string> nodata;

  void add_to(CLI::App& command);

  // A raster, a folder of tiles, or a folder that `import --to` wrote. The arguments are as in
  // RasterOptions.
  [[nodiscard]] Result<std::unique_ptr<CellSource>> open(
      const Reclass& reclass = {}, const std::vector<std::string>& outputs = {}) const;
};

// --threads, which starts out as the number of cores that this process may use.
void add_threads_option(CLI::App& command, int& threads);

}  // namespace patchcensus
