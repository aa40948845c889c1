// `run --region-table`.
#pragma once

#include "analyses/open_inputs.h"
#include "analyses/regions/region_table.h"
#include "cli/job_options.h"

namespace patchcensus {

struct LocalRegionTable {
  RegionTableJob job;            // With its layers alone.
  std::vector<LayerName> names;  // None for a single map.
  Maps maps;                     // As they were opened.
  std::string first_crs;  // Of the first map of the series, which may be an earlier command's.
};

// Reads the regions that `options` name, and adds the table to `publication`.
[[nodiscard]] Result<ResultDocument> write_region_table(LocalRegionTable table,
                                                        const JobOptions& options, int threads,
                                                        Publication& publication);

}  // namespace patchcensus
