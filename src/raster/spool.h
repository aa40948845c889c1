// Lets many threads read, in any order, a raster that can only be decoded from the top.
//
// Asked for an earlier row, such a file starts again from its first. So its bands are decoded once,
// in order and no further than anyone has asked, and kept compressed in a nameless temporary file.
#pragma once

#include <memory>

#include "grid/source.h"

namespace patchcensus {

// With `most_bytes`, reads fail once the file has passed that, or would fill its disk.
// Requires: the chunks of `source` are full-width bands.
[[nodiscard]] Result<std::unique_ptr<CellSource>> spool(std::unique_ptr<CellSource> source,
                                                        std::optional<uint64_t> most_bytes);

// The descriptor of a new file in TMPDIR, which is gone once that is closed.
[[nodiscard]] Result<int> open_nameless_file();

}  // namespace patchcensus
