// Sends a labelled map as one chunked GeoTIFF, a fragment at a time. Every node sends the same
// bytes.
//
// As with a patch table, a fragment that cannot be read ends the stream without its last chunk, and
// the client learns the reason by asking again with `check=1`.
#pragma once

#include "api/call.h"

namespace patchcensus {

// It blocks. `folder` is that of the job's result.
void stream_labels(const Call& call, const std::string& folder,
                   const std::function<void(const Error&)>& refuse);

}  // namespace patchcensus
