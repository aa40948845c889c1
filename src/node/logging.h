// A node's log, on stderr: one JSON object to a line, or plain lines on a terminal.
//
//     {"time":"2027-01-04T15:25:28.031Z","level":"info","node":"control-0",
//      "job":"4f1c09aa53b7e210","message":"Job 4f1c09aa53b7e210 is done after 0.104 s."}
//
// The logic writes sentences and knows nothing of this. One that says "job" and then an id gets
// that id as a field.
#pragma once

#include <string>

namespace patchcensus {

// A thread writes the lines, so a stalled reader of stderr loses the oldest, and delays no job.
// PATCHCENSUS_LOG=json or plain overrides the choice of form.
void start_logging(const std::string& node_name);

// Before the process ends without its destructors. It gives up on a stalled reader after a second.
void finish_logging();

}  // namespace patchcensus
