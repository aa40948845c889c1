#include "control/admission/admission.h"

#include "census/class_options.h"
#include "cluster/messages.h"
#include "control/admission/long_requests.h"
#include "control/freed_names.h"
#include "control/garbage/tombstones.h"
#include "control/indexes/index_request.h"
#include "control/maps.h"
#include "control/proof/confirming.h"
#include "control/store_layout.h"
#include "control/whole.h"
#include "ledger/keys.h"
#include "net/sha256.h"

namespace patchcensus {
namespace {

// This close to a ceiling, a mirror that is one poll old is not good enough.
constexpr uint32_t stale_margin_jobs = 100;

// The last tenth of the queue is kept for users with few jobs, so a few floods lock nobody out.
constexpr uint32_t reserved_share = 10;
constexpr uint64_t few_jobs = 10;

// Until a tenth of it is full, the queue costs little, and no crowd is turned away.
constexpr uint32_t long_queue_share = 10;

// Neither the order of keys nor white space makes `request` another one.
std::string hash_of(const Submission& submission, const Json& request) {
  const char* kind = submission.is_import        ? "import"
                     : submission.is_for_indexes ? "index"
                                                 : "census";
  return sha256_of(kind + nlohmann::json(request).dump() + submission.geojson_hash);
}

}  // namespace

struct Admission::Case : Submission {
  std::string job_id;
  std::string retry_key;    // Empty without an idempotency key.
  std::string receipt_key;  // Where a change of a name would have noted that key.
  std::string
      refusal_key;  // Of the receipt that a refused retry leaves. Empty without a call's id.
  std::string ordered_hash;                           // As in a RetryRecord.
  std::string request_upload;                         // Once a long request has been stored.
  std::shared_ptr<const std::string> stored_request;  // What that upload holds.
  std::optional<uint64_t> stored_upload_bytes;        // Of an import, once that has been listed.
  Reply<JobStatus> reply;
};

void Admission::submit(Submission submission, Reply<JobStatus> reply) {
  Case opened{std::move(submission), context_.surroundings.random_id()};
  if (!opened.idempotency_key.empty()) {
    const std::string hash = sha256_of(opened.idempotency_key);
    opened.retry_key = keys::retries_of(opened.caller.user) + hash;
    opened.receipt_key = keys::receipts_of(opened.caller.user) + hash;
    if (const std::string& call_id = opened.try_of_call.call_id; !call_id.empty())
      opened.refusal_key = keys::receipts_of(opened.caller.user) + sha256_of(hash + '\n' + call_id);
    opened.ordered_hash = hash_of(opened, with_groups_as_a_list(opened.request));
  }
  opened.reply = std::move(reply);
  const auto shared = std::make_shared<const Case>(std::move(opened));
  context_.ledger_quota.prepare(shared->caller.user, [this, shared](const Result<>& prepared) {
    prepared ? judge(shared, false) : shared->reply(fail(prepared.error()));
  });
}

void Admission::judge(const Shared& submission, bool caught_up) {
  Result<Proposal> proposal = propose(*submission, caught_up);
  if (proposal && !submission->is_for_indexes && has_long_request(proposal->job))
    return store_request(submission,
                         std::make_shared<std::string>(std::move(proposal->job.request)));
  if (proposal && !proposal->job.input_folder.empty() && !submission->stored_upload_bytes)
    return measure_upload(submission, proposal->job.input_folder);
  if (proposal && proposal->job.if_revision == absent)
    return commit_if_still_free(submission, *proposal);
  if (proposal) return commit(submission, *proposal);
  caught_up ? refuse_unless_repeated(submission, proposal.error()) : judge_again(submission);
}

void Admission::judge_again(const Shared& submission) {
  context_.ledger.catch_up([this, submission](const Result<>& caught_up) {
    caught_up ? judge(submission, true) : submission->reply(fail(caught_up.error()));
  });
}

Result<Proposal> Admission::propose(const Case& submission, bool caught_up) const {
  TRY_ASSIGN(const Caller caller, caller_with(context_.live(), submission.caller.token_hash));
  TRY(check_ceilings(caller.user, caught_up ? 0 : stale_margin_jobs));
  TRY_ASSIGN(Proposal proposal,
             submission.is_import ? propose_import(context_, caller, submission.request)
             : submission.is_for_indexes
                 ? propose_index(context_, caller, submission.request)
                 : propose_census(context_, caller, submission.request, submission.regions));
  if (!submission.is_import || !uploads_of(proposal.job).empty()) {
    TRY(context_.result_usage.check_room(caller.user, context_.settings));
  }
  TRY(context_.ledger_quota.check(caller.user));
  // The request holds the map's legend, so newer records may give another than the one that was
  // stored. That one is then stored in its turn, or is short enough for the ledger.
  if (submission.stored_request && proposal.job.request == *submission.stored_request) {
    TRY(hand_over_long_request(context_.live(), submission.request_upload, proposal));
  }
  TRY_ASSIGN(proposal.transaction,
             on_behalf_of(caller, context_.live(), std::move(proposal.transaction)));
  proposal.job.id = submission.job_id;
  proposal.job.user = caller.user;
  proposal.job.is_by_admin = caller.is_admin();
  proposal.job.submitted_ms = context_.surroundings.wall_clock_ms();
  proposal.job.retry_key = submission.retry_key;
  proposal.job.stored_upload_bytes = submission.stored_upload_bytes.value_or(0);
  proposal.job.driver = context_.settings.node_name;
  proposal.job.admitted_by = format_version;
  return proposal;
}

Result<> Admission::check_ceilings(const std::string& user, uint32_t margin) const {
  const Table<JobRecord>& pending = context_.live().pending;
  uint64_t all = 0;
  uint64_t own = 0;
  const auto count = [&](const JobRecord& job) {
    all += job.is_automatic() ? 0 : 1;
    own += job.user == user ? 1 : 0;
  };
  for (const auto& [id, job] : pending) count(job.record);
  for (const auto& [id, job] : committing_) {
    if (!pending.contains(id)) count(job);
  }
  if (own + margin >= context_.settings.max_pending_jobs_per_user) {
    return fail(Problem::overloaded,
                "You have {} pending jobs, the most for one user; let some end, or cancel them.",
                own);
  }
  const uint32_t most = context_.settings.max_pending_jobs;
  if (all + margin >= (own < few_jobs ? most : most - most / reserved_share)) {
    return fail(Problem::overloaded, "The queue is full, with {} pending jobs; try again later.",
                all);
  }
  if (all >= most / long_queue_share &&
      jobs_.waiting_clients().are_too_many(user, context_.loop.now())) {
    return fail(Problem::overloaded,
                "The queue is long, and {} of your clients are waiting, so this job would wait for "
                "over {} s (max_queue_seconds); try again later.",
                jobs_.waiting_clients().of(user),
                context_.settings.max_queue_time / std::chrono::seconds(1));
  }
  return {};
}

void Admission::store_request(const Shared& submission,
                              const std::shared_ptr<const std::string>& request) {
  abandon_if_open(context_, submission->caller, submission->request_upload);
  begin_brief_upload(context_, submission->caller, [=, this](const Result<std::string>& upload) {
    if (!upload) return refuse_unless_repeated(submission, upload.error());
    const auto stored = std::make_shared<Case>(*submission);
    stored->request_upload = *upload;
    stored->stored_request = request;
    stored->reply = [=, this](Result<JobStatus> status) {
      abandon_if_open(context_, submission->caller, *upload);
      submission->reply(std::move(status));
    };
    store_gate_.offload(
        submission->caller.user,
        [=, &store = context_.store] { return write_long_request(store, *upload, *request); },
        [this, stored](const Result<>& written) {
          if (!written) return refuse_unless_repeated(stored, written.error());
          const auto go_on = [this, stored](const Result<>& proven) {
            proven ? judge(stored, false) : refuse_unless_repeated(stored, proven.error());
          };
          prove_for_a_client(context_, go_on,
                             {stored->caller.user, {request_key(stored->request_upload)}});
        });
  });
}

// So that a copy of the store which lacks some of it can be told from an upload that always did.
void Admission::measure_upload(const Shared& submission, const std::string& folder) {
  store_gate_.offload(
      submission->caller.user,
      [folder, &store = context_.store] { return stored_bytes_in(store, folder); },
      [this, submission](const Result<uint64_t>& bytes) {
        if (!bytes)
          return refuse_unless_repeated(submission, {Problem::unavailable, bytes.error().message});
        const auto measured = std::make_shared<Case>(*submission);
        measured->stored_upload_bytes = *bytes;
        judge(measured, false);
      });
}

// This spares a late request its work. The import's end checks it again.
void Admission::commit_if_still_free(const Shared& submission, const Proposal& proposal) {
  const std::string key = keys::freed + keys::maps + proposal.job.map_name;
  const auto on_read = [=, this](const Result<std::optional<Entry>>& freed) {
    if (!freed) return submission->reply(fail(freed.error()));
    const auto free = check_free_since(proposal.job.map_name, *freed, proposal.job.free_since);
    if (!free) return refuse_unless_repeated(submission, free.error());
    auto current = propose(*submission, /*caught_up=*/true);  // Others took room meanwhile.
    if (!current) return judge_again(submission);
    // Or a late copy of this could commit after we have refused, once the name is free again.
    current->transaction.conditions.push_back({key, *freed ? (*freed)->revision : absent});
    commit(submission, *current);
  };
  context_.ledger.get(key, on_read);
}

// The job's entry in the history stays for months, so the condition that it is absent lets this
// be sent again after an unknown outcome, even if the job has ended meanwhile.
void Admission::commit(const Shared& submission, const Proposal& proposal) {
  const JobRecord& job = proposal.job;
  const std::string history = keys::history_entry(job.user, job.submitted_ms, job.id);
  Transaction entering = entering_of(proposal);
  // Imports of one name need a strict order, as do index jobs of one map.
  entering.may_be_batched = !submission->is_import && !submission->is_for_indexes;
  entering.conditions.push_back({history, absent});
  entering.reads_otherwise.push_back({.key = history});
  if (const std::string& key = submission->retry_key; !key.empty()) {
    entering.conditions.push_back({key, absent});
    entering.conditions.push_back({submission->receipt_key, absent});
    entering.puts.push_back({key, encode_record(RetryRecord{job.id, submission->ordered_hash})});
    entering.reads_otherwise.push_back({.key = key});
    entering.reads_otherwise.push_back({.key = submission->receipt_key});
  }
  if (const std::string& key = submission->refusal_key; !key.empty()) {
    entering.conditions.push_back({key, absent});
    entering.reads_otherwise.push_back({.key = key});
  }
  committing_[job.id] = job;
  context_.ledger_quota.begin_record(job.user);
  context_.ledger.transact_patiently(entering, [this, submission](const Result<Answer>& answer) {
    committing_.erase(submission->job_id);
    context_.ledger_quota.end_record(submission->caller.user);
    on_answer(submission, answer);
  });
}

void Admission::on_answer(const Shared& submission, const Result<Answer>& answer) {
  if (!answer) {
    return submission->reply(fail(Problem::unavailable,
                                  "The ledger did not confirm job {}, which may or may not run; "
                                  "send it again with the same Idempotency-Key ({})",
                                  submission->job_id, answer.error().message));
  }
  if (answer->held || !answer->found.front().empty())
    context_.usage.count(submission->caller.user, {.jobs = 1});
  if (answer->held) return jobs_.status(submission->caller, submission->job_id, submission->reply);
  if (!answer->found.front().empty()) return answer_with(submission, submission->job_id);
  if (!submission->retry_key.empty()) {
    if (!answer->found[1].empty()) return repeat_answer(submission, answer->found[1].front());
    if (!answer->found[2].empty()) return submission->reply(key_of_another_change());
  }
  if (!submission->refusal_key.empty() && !answer->found[3].empty()) {
    return submission->reply(
        fail(Problem::conflict,
             "Another try of this submission was refused, so it made no job; submit it again."));
  }
  // The token, the map or the upload has changed, so no earlier try can commit either.
  judge_again(submission);
}

void Admission::refuse_unless_repeated(const Shared& submission, const Error& refusal) {
  if (submission->retry_key.empty()) return submission->reply(fail(refusal));
  Transaction looking{.reads = {{.key = submission->retry_key}}, .may_be_batched = true};
  // Clients go on after the first two, and without its token no try can commit.
  const bool stops_earlier_tries = submission->try_of_call.is_retry &&
                                   refusal.problem != Problem::overloaded &&
                                   refusal.problem != Problem::unavailable &&
                                   caller_with(context_.live(), submission->caller.token_hash);
  if (stops_earlier_tries) {
    if (const auto room = context_.ledger_quota.check(submission->caller.user); !room)
      return refuse_unless_repeated(submission, {Problem::overloaded, room.error().message});
    const ReceiptRecord receipt{.made_clock_ms = context_.live().clock.record.clock_ms};
    looking = {.conditions = {{submission->retry_key, absent}},
               .puts = {{submission->refusal_key, encode_record(receipt)}},
               .reads_otherwise = looking.reads};
    context_.ledger_quota.begin_record(submission->caller.user);
  }
  context_.ledger.transact_patiently(looking, [=, this](const Result<Answer>& answer) {
    if (stops_earlier_tries) context_.ledger_quota.end_record(submission->caller.user);
    if (!answer) return submission->reply(fail(answer.error()));
    if (answer->found.empty() || answer->found.front().empty())
      return submission->reply(fail(refusal));
    repeat_answer(submission, answer->found.front().front());
  });
}

// The token may have been revoked a moment ago, which only a fresh look shows.
void Admission::repeat_answer(const Shared& submission, const Entry& retry) {
  context_.ledger.catch_up([=, this](const Result<>& caught_up) {
    const auto job_id = caught_up.and_then([&] { return job_of_repeat(*submission, retry); });
    job_id ? jobs_.status(submission->caller, *job_id, submission->reply)
           : submission->reply(fail(job_id.error()));
  });
}

Result<std::string> Admission::job_of_repeat(const Case& submission, const Entry& retry) const {
  TRY(caller_with(context_.live(), submission.caller.token_hash));
  TRY_ASSIGN(const auto first, decode_record<RetryRecord>(retry));
  if (first.record.ordered_hash.empty()
          ? first.record.request_hash == hash_of(submission, submission.request)
          : first.record.ordered_hash == submission.ordered_hash) {
    return first.record.job_id;
  }
  return fail(Problem::conflict,
              "That Idempotency-Key made job {} from a different request; use a new key for a new "
              "job.",
              first.record.job_id);
}

void Admission::answer_with(const Shared& submission, const std::string& job_id) {
  context_.ledger.catch_up([this, submission, job_id](const Result<>& caught_up) {
    if (!caught_up) return submission->reply(fail(caught_up.error()));
    jobs_.status(submission->caller, job_id, submission->reply);
  });
}

}  // namespace patchcensus
