// Accepts or refuses a job, as a rule in one transaction with no read before it.
//
// The request is judged against the mirror, and the transaction's conditions check that the token
// and the map are still what was judged. Submissions share no key, so they never spoil each
// other's conditions. Any refusal is judged again after catching up.
//
// The ceilings are counted in the mirror. Nodes that admit at the same moment can therefore
// overshoot one, by as many jobs as the others accept between two polls.
#pragma once

#include <map>
#include <memory>
#include <string>

#include "base/pulse.h"
#include "base/reserve.h"
#include "control/admission/requests.h"
#include "control/jobs.h"

namespace patchcensus {

// A client may send one call several times. A try that had no answer may still be on its way when a
// later one is refused, and must not then make a job that nobody knows of. The idempotency key
// cannot stop it, since a refused key may be used again.
struct TryOfCall {
  std::string call_id;  // May be empty.
  bool is_retry = false;
};

struct Submission {
  Caller caller;
  std::string idempotency_key;  // May be empty.
  bool is_import = false;
  Json request;
  std::string geojson_hash;           // Of the polygons that were taken out of the request.
  Result<StoredRegions> regions;      // Or why the job must be refused.
  Reserve reserve = reserve_nothing;  // For its polygons.
  SentShapes shapes;
  std::shared_ptr<Pulse> pulse;  // If set, it can call off the placing of those.
  TryOfCall try_of_call;
  bool is_for_indexes = false;
};

class Admission {
 public:
  static constexpr size_t offload_threads = 3;

  Admission(Context& context, Jobs& jobs) : context_(context), jobs_(jobs) {}

  // Success means that the ledger has committed the job. After Problem::unavailable it may have or
  // may yet. After any other error it never will.
  void submit(Submission submission, Reply<JobStatus> reply);

  // Whether the queue has room for more than `margin` further jobs of this user's.
  [[nodiscard]] Result<> check_ceilings(const std::string& user, uint32_t margin = 0) const;

 private:
  struct Case;
  using Shared = std::shared_ptr<const Case>;

  void judge(const Shared& submission, bool caught_up);
  void judge_again(const Shared& submission);
  [[nodiscard]] Result<Proposal> propose(const Case& submission, bool caught_up) const;
  void store_request(const Shared& submission, const std::shared_ptr<const std::string>& request);
  void measure_upload(const Shared& submission, const std::string& folder);
  void commit_if_still_free(const Shared& submission, const Proposal& proposal);
  void commit(const Shared& submission, const Proposal& proposal);
  void on_answer(const Shared& submission, const Result<Answer>& answer);
  void refuse_unless_repeated(const Shared& submission, const Error& refusal);
  void repeat_answer(const Shared& submission, const Entry& retry);
  [[nodiscard]] Result<std::string> job_of_repeat(const Case& submission, const Entry& retry) const;
  void answer_with(const Shared& submission, const std::string& job_id);

  Context& context_;
  Jobs& jobs_;
  Gate store_gate_{context_.loop, offload_threads, /*spare=*/1};
  std::map<std::string, JobRecord> committing_;  // On their way to the ledger.
};

}  // namespace patchcensus
