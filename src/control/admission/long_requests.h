// Keeps long requests out of the ledger, where a job's record stays for months.
//
// A long request is written into an upload, which its job takes over and keeps while it is pending.
// The record holds the request without its longest members, such as a table of 60,000 classes.
// What is left still says what the job is, and which files it keeps.
#pragma once

#include <string>

#include "base/reserve.h"
#include "control/admission/requests.h"

namespace patchcensus {

inline constexpr size_t max_request_bytes_in_ledger = 2 << 10;

[[nodiscard]] inline bool has_long_request(const JobRecord& job) {
  return job.request.size() > max_request_bytes_in_ledger ||
         job.request.find('\n') != std::string::npos;  // See analyses/request_tail.h.
}

// These two block. A long tail is checked as it is read, but is left in the store.
[[nodiscard]] Result<> write_long_request(Store& store, const std::string& upload_id,
                                          const std::string& request);
[[nodiscard]] Result<std::string> read_long_request(Store& store, const JobRecord& job,
                                                    const Reserve& reserve = reserve_nothing);

// Shortens the proposal's request, and has its job take over the upload that holds the whole.
[[nodiscard]] Result<> hand_over_long_request(const LiveRecords& live, const std::string& upload_id,
                                              Proposal& proposal);

}  // namespace patchcensus
