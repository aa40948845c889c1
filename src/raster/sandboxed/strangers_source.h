// The source of an import that nodes read for themselves: one GeoTIFF, or a folder of tiles.
#pragma once

#include "raster/tiles/tile_headers.h"

namespace patchcensus {

struct StrangersSource {
  std::string url;
  RasterOptions options;  // They say that it is untrusted.
};

// The parts from `first` to `end` of a list that is cut into `parts`.
struct ShareOfFiles {
  int64_t first = 0;
  int64_t end = 1;
  int64_t parts = 1;
};

// Finds the version of each file. For a folder it reads the headers of that share of its tiles.
[[nodiscard]] Result<TileHeaders> survey_source(const StrangersSource& source, ShareOfFiles share);

// Fails unless the folder still has just those files, and its tiles lie on one grid.
[[nodiscard]] Result<> check_survey(const StrangersSource& source, const TileHeaders& survey);

// An upload cannot change, and needs no survey. `import_id` is the same for all who may share a
// sandbox, and so stands for one source and one survey.
[[nodiscard]] Result<std::unique_ptr<CellSource>> open_strangers_source(
    const StrangersSource& source, const std::optional<TileHeaders>& survey,
    const std::string& import_id);

}  // namespace patchcensus
