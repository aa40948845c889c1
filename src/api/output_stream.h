// Sends a job's output from its stored parts. Both functions block.
#pragma once

#include "api/call.h"
#include "outputs/stored_output.h"

namespace patchcensus {

// As the Parquet file or the GeoTIFF that it is, whole or by a range. `refuse` is as in PartStream.
void stream_output(const Call& call, StoredOutput output, std::function<void(const Error&)> refuse);

// Requires: the output is a table.
void stream_as_csv(const Call& call, StoredOutput output, std::function<void(const Error&)> refuse);

}  // namespace patchcensus
