// What one `import` command does. It makes a map, or one for each band, date or year.
//
// Each map is imported whole or not at all. What several of them need is read once, into a passing
// copy: a hidden folder here, or a map that is purged afterwards on a cluster.
#pragma once

#include "cli/import_corrections.h"
#include "cli/import_to_cluster.h"

namespace patchcensus {

struct ImportPlan {
  RasterArgument raster;
  std::vector<std::string> further_tiles;
  Job job;  // Of import_options().
  std::string asset;
  std::string like;
  std::string edits;
  std::string tile_nodata;
  std::string folder;
  MapTarget target;
  bool upload = false;
  bool for_regions = false;
  bool with_tables = false;
  int threads = 1;
};

[[nodiscard]] Result<> import_maps(const ImportPlan& plan);

}  // namespace patchcensus
