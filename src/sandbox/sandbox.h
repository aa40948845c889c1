// Runs code that a stranger's bytes may break in a child process, so that it breaks only that.
//
//     node                            sandbox
//      |-- request ----------------->  |      A sandbox is this program again, with no secret in
//      its
//      |<--------- "read this file" ---|      memory, environment or descriptors. It can open no
//      |-- bytes ------------------->  |      host, and no file but its libraries' data
//      |<-------------------- reply ---|      (confinement.h). What else it needs, it asks for.
//
// The calling thread watches it meanwhile, and kills it if it passes a limit or the thread's work
// is called off (base/pulse.h). Its time and memory count as that thread's and that node's.
//
// A sandbox that has been taken over can lie. So its reply is a stranger's bytes too, and it never
// serves two users or two subjects.
#pragma once

#include "base/loop.h"
#include "base/reserve.h"
#include "sandbox/inside.h"

namespace patchcensus {

// For a node, before it starts threads. It keeps so many idle sandboxes for a few seconds.
void use_sandboxes(size_t most_idle, size_t most_of_one_user = SIZE_MAX);
[[nodiscard]] bool uses_sandboxes();

// What a sandbox's own requests earn it in processor time, so that a large file may take longer.
inline constexpr Duration time_earned_per_request = std::chrono::milliseconds(50);
inline constexpr Duration time_earned_per_mib = std::chrono::seconds(2);

// The most of an error, and of a request of the sandbox's own.
inline constexpr uint64_t brief_message_bytes = 1 << 20;

struct SandboxTerms {
  // The untrusted things that it is shown. One without a subject serves a single call.
  std::string subject;

  // For errors: what it does, as in "Reading m.tif", and what the user can do if that fails.
  std::string activity;
  std::string advice;

  Duration processor_time{};  // For each call.
  uint64_t memory_bytes = 0;  // Its own code and libraries take about 80 MiB of that.

  // If not empty, a new sandbox is sent this request first. Equal subjects need equal openings.
  std::string opening;

  // Makes what answers the requests of one sandbox. Without it, they are refused.
  std::function<RequestHandler()> new_handler;

  // If set, this call's requests are those of reserve_in_node instead. What it grants is added to
  // `memory_bytes`.
  Reserve reserve_extra;

  // For calls that a user waits for. From then on the node keeps new sandboxes ready, which have
  // been shown nothing. That saves each user's first call about 80 ms
  // (journal/placing.md).
  bool wants_spares = false;
};

// It may be sent again to a new sandbox, so a request must have no effect but its reply.
//
//     The sandbox                                       The error
//     passes a limit, or crashes twice                  Problem::bad_input
//     cannot start, is killed or stopped from outside   Problem::unavailable
//       again and again, must make room in memory, or
//       is called off
[[nodiscard]] Result<std::string> call_sandbox(const SandboxTerms& terms, std::string_view request,
                                               uint64_t most_reply_bytes = brief_message_bytes);

// For a reply that does not decode.
[[nodiscard]] tl::unexpected<Error> malformed_reply(const SandboxTerms& terms);

// What the kernel cannot reclaim from this process and its sandboxes.
[[nodiscard]] uint64_t memory_with_sandboxes_bytes();

// What sandboxes have used in this thread's calls.
[[nodiscard]] Duration sandbox_time_of_this_thread();

}  // namespace patchcensus
