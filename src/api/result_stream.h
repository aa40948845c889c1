// Sends a job's result, holding at most two pages of it however large it is.
//
// While the client takes one page, the parts of the next are fetched in parallel. A result of one
// page is an ordinary answer, unless it is compressed. Any other is a chunked stream, which a part
// that cannot be read ends without its last chunk; the client then learns the reason by asking
// again with `check=1`.
#pragma once

#include "api/call.h"

namespace patchcensus {

// With `check` in the query, it reads every page, sends none, and answers 204 or the first error.
// `refuse` gets an error that comes before anything was sent. It may block.
void stream_result(const Call& call, ResultFile result, const std::string& folder,
                   const std::function<void(const Error&)>& refuse);

}  // namespace patchcensus
