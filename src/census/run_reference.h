// A census by the plain labeler, with no merge tree. `verify` and the tests judge the rest by it.
#pragma once

#include "census/region_summarizer.h"

namespace patchcensus {

// The totals of a census from the plain labeler, on one thread.
[[nodiscard]] Result<Totals> run_reference(const CellSource& source, const Job& job,
                                           const CensusHooks& hooks = {});

// Gives `take` the reclassed codes of each row of the job's window, from top to bottom.
[[nodiscard]] Result<> for_each_row(const CellSource& source, const Job& job,
                                    const std::function<Result<>(const std::vector<Code>&)>& take);

// The result of a job with regions from GDAL's rasterizer and the plain labeler, one region after
// another. `regions` are in the map's coordinates.
[[nodiscard]] Result<ResultDocument> run_regions_by_reference(const CellSource& source,
                                                              const Job& job,
                                                              const std::vector<Region>& regions,
                                                              const RegionHooks& hooks = {});

}  // namespace patchcensus
