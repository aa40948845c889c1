// Stands between GDAL and all its files, so that a Snapshot sees every one that a source consists
// of: side files, the members of a VRT, an archive, the chunks of a Zarr.
//
// It takes the place of GDAL's handler for plain paths, and also serves `remote_prefix`. Outside
// Snapshot::run, a plain path behaves as ever.
#pragma once

namespace patchcensus {

// Called once, by load_gdal(). If `is_confined`, no path opens outside Snapshot::run, and GDAL's
// own handlers for servers and archives are taken away. Files in memory remain.
void install_file_system(bool is_confined);

}  // namespace patchcensus
