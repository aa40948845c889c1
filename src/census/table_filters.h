#pragma once

#include "census/job.h"

namespace patchcensus {

// Refuses an option that chooses the rows of a table, in a job that has no table. It would seem to
// apply to the metrics. This is for new jobs only: a cluster may hold such a job from before.
[[nodiscard]] inline Result<> check_filters_have_a_table(const Job& job) {
  const auto has = [&](const char* option) { return job.request.contains(option); };
  if (job.geoparquet && !has("patches") && !has("polygons")) {
    return fail(Problem::bad_input,
                "--geoparquet is about the table of patches; ask for that, or leave it out.");
  }
  if (has("patch_classes") && job.filter.classes.empty()) {
    return fail(Problem::bad_input,
                "--patch-classes names no class; name some, or leave it out to keep all.");
  }
  if (job.filter.keeps_all() || has("patches") || has("polygons") || has("links")) return {};
  return fail(Problem::bad_input,
              "{} only chooses the rows of a table of patches, and changes no metric or map; ask "
              "for the patches, their polygons or their links, or leave it out.",
              job.filter.min_area_ha > 0 ? "--min-area"
              : job.filter.min_cells > 1 ? "--min-cells"
                                         : "--patch-classes");
}

}  // namespace patchcensus
