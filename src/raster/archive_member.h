// Holds a member of an archive to its checksum.
//
// GDAL compares that only if it inflates the member and reads past its last byte. A census never
// does, and one flipped bit would change every cell after it.
#pragma once

#include <string>

#include "base/result.h"

namespace patchcensus {

// Reads the whole member, or the headers of the tar file that holds it. `path` is one of GDAL's,
// such as /vsizip/maps.zip/a.tif.
[[nodiscard]] Result<> check_archive_member(const std::string& path);

}  // namespace patchcensus
