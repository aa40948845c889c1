// Sends a long answer as one stream, in bounded memory that is reserved for the user first.
//
// A few parts are loaded ahead, in parallel, and no more until the client has taken the oldest. A
// part that cannot be read ends the stream early, which its last chunk or its Content-Length shows.
// By then the status is long sent, so the client learns the reason by asking again, with `check=1`.
#pragma once

#include <vector>

#include "api/call.h"

namespace patchcensus {

struct PartStream {
  Response opening;                    // Its body goes before the first part.
  std::vector<uint64_t> memory_bytes;  // For each part, about what loading it takes.

  // Returns the bytes of a part. It may block, and runs on several threads at once.
  std::function<Result<std::string>(size_t index)> load;

  // Answers if a part fails before anything was sent. Call::refuse does if this is empty.
  std::function<void(const Error&)> refuse;

  size_t most_parts_in_memory = 7;  // Counting the one that is being sent.

  // If set, gives the bytes that follow the last part, once all are loaded.
  std::function<std::string()> closing;
};

// With `check` in the query, it loads every part, sends none, and answers 204 or the first error.
void stream_parts(const Call& call, PartStream stream);

}  // namespace patchcensus
