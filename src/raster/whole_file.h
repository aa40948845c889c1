// Refuses a damaged file that GDAL would read without an error.
//
// Most of GDAL's drivers raise an error when they read past the end of a file. Some give zeros
// instead, so an interrupted download would pass for class 0. We keep no list of those. We read the
// first and last blocks, and if a read runs past a file's end, we read them again with other bytes
// in place of the missing ones. A driver that was only filling its buffer gives the same cells.
#pragma once

#include "base/result.h"
#include "raster/gdal.h"

namespace patchcensus {

// It also compares the checksums of an archive's members, and the lengths in stated_length.h.
// Requires: it is called within Snapshot::run.
[[nodiscard]] Result<> check_file_is_whole(GDALDatasetH dataset);

// What GDAL reads in an archive cannot be watched later, so this stands in for ReadChecks there.
[[nodiscard]] Result<> check_blocks_in_archive(GDALDatasetH dataset, bool needs_every_chunk);

}  // namespace patchcensus
