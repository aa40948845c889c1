#include "cli/raster_to_import.h"

#include "census/class_styles.h"
#include "census/legend_rules.h"
#include "cli/reclassed_source.h"
#include "grid/band_scale.h"
#include "packed/packed_map.h"

namespace patchcensus {

void RasterToImport::add_to(CLI::App& command) {
  raster.add_to(command);
  classes.add_to(command, /*on_a_cluster=*/false, &shared);
}

Result<std::shared_ptr<const CellSource>> RasterToImport::open() const {
  TRY_ASSIGN(Job job, classes.shared_options());
  TRY(check_no_background(job, "An imported map"));
  TRY_ASSIGN(std::shared_ptr<const CellSource> source, as_bad_input(raster.open(job)));
  if (const PackedMap* const folder = source->imported()) {
    const BandScale scale = scale_noted_in(source->info(), folder->manifest().classes);
    TRY(check_unit_is_clear(job.reclass.ranges, scale));
  }
  TRY(check_legend(job, source->info()));
  TRY(compare_legend(job, *source));
  if (to_string(job.reclass).size() > max_recoding_bytes) {
    return fail(Problem::bad_input, "An import's reclass may have 2 MiB of rules; join some.");
  }
  if (job.request.empty()) return source;
  return reclassed_source(source, job.reclass, styles_of(job, source->info()));
}

}  // namespace patchcensus
