// Stands between GDAL and all its files, so that a Snapshot sees every one that a source consists
// of: side files, the members of a VRT, an archive, the chunks of a Zarr.
//
// It takes the place of GDAL's handler for plain paths, and also serves `remote_prefix`. Outside
// Snapshot::run, a plain path behaves as ever.
#pragma once

namespace patchcensus {

// Called once, by load_gdal().
void install_file_system();

}  // namespace patchcensus
