// Sends a patch table as one chunked CSV stream. part_stream.h says how.
#pragma once

#include <vector>

#include "api/call.h"

namespace patchcensus {

void stream_table(const Call& call, std::vector<TablePart> parts, std::string header);

}  // namespace patchcensus
