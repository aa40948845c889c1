#include "cli/raster_to_import.h"

#include "analyses/import/import_job.h"
#include "analyses/import/reclassed_source.h"
#include "census/legend_rules.h"
#include "grid/band_scale.h"
#include "packed/packed_map.h"
#include "raster/tiles/resampled.h"

namespace patchcensus {

void RasterToImport::add_to(CLI::App& command) {
  raster.add_to(command);
  classes.add_to(command, /*on_a_cluster=*/false, &shared);
}

Result<std::shared_ptr<const CellSource>> RasterToImport::open() const {
  return classes.shared_options().and_then(std::bind_front(open_to_import, raster));
}

Result<std::shared_ptr<const CellSource>> open_to_import(const RasterArgument& raster, Job job) {
  TRY(check_no_background(job, "An imported map"));
  TRY_ASSIGN(std::shared_ptr<const CellSource> source, as_bad_input(raster.open(job)));
  if (const PackedMap* const folder = source->imported()) {
    const BandScale scale = scale_noted_in(source->info(), folder->manifest().classes);
    TRY(check_unit_is_clear(job.reclass.ranges, scale));
  }
  const bool is_applied = was_read_with(job.reclass, *source);
  // Tiles are resampled as they are opened. One raster is asked about its fill first.
  if (raster.onto && (source->imported() != nullptr ||
                      std::ranges::count(source->info().warnings, note_on_resampling) == 0)) {
    TRY_ASSIGN(source, with_classes_of(std::move(job), std::move(source), is_applied));
    TRY_ASSIGN(StoredRaster moved, resampled(source, *raster.onto));
    return std::move(moved.cells);
  }
  return with_classes_of(std::move(job), std::move(source), is_applied);
}

}  // namespace patchcensus
