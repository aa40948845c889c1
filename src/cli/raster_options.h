// The options that name a map on this machine, for run, verify and import alike.
#pragma once

#include <memory>
#include <optional>

#include "census/job.h"
#include "cli/command.h"
#include "raster/tiles/catalogue.h"

namespace patchcensus {

struct RasterArgument {
  std::string path;
  std::optional<std::string> band;  // A number or a name.
  std::optional<std::string> nodata;
  std::optional<std::string> fill;
  std::string role;  // Such as "mask" or "tile", if a question must say which raster it is about.
  std::optional<std::string> crs;
  std::optional<std::string> cell_size;
  bool waits_for_regions = false;  // As in FillTerms.
  std::string on_top;
  std::vector<std::string> tiles;  // As in RasterOptions, like the next.
  std::optional<TargetGrid> onto;

  void add_to(CLI::App& command);

  // One of the maps that its catalogue lists.
  [[nodiscard]] RasterArgument with_tiles_of(const ListedMap& map) const;

  // Itself, or if it is a catalogue, the one map that this lists.
  [[nodiscard]] Result<RasterArgument> as_listed() const;

  [[nodiscard]] bool is_imported() const;

  // A raster, a folder of tiles, or a folder that `import --to` wrote. It refuses a map that seems
  // to hold fill. If the user has said that there is none, the job's legend then leaves out
  // nothing. `outputs` are as in RasterOptions.
  [[nodiscard]] Result<std::shared_ptr<const CellSource>> open(
      Job& job, const std::vector<std::string>& outputs = {}) const;
};

// Unlike add_option, it keeps an empty value, which newer versions of CLI11 take for no option.
CLI::Option* add_text_option(CLI::App& command, const std::string& flag,
                             std::optional<std::string>& value, const std::string& help);

// --threads, which starts out as the number of cores that this process may use.
void add_threads_option(CLI::App& command, int& threads);

}  // namespace patchcensus
