#include "control/jobs.h"

#include <algorithm>

#include "control/proof/confirming.h"
#include "control/scheduling/ending.h"
#include "control/visible.h"
#include "ledger/keys.h"

namespace patchcensus {
namespace {

constexpr uint32_t max_waits_per_user = 4'000;
constexpr Duration fresh_enough = std::chrono::milliseconds(500);

// The deadline must also end a job that waits for the store, so that end cannot wait for marks.
Revision to_be_marked(const JobRecord& job, Revision ended_at) {
  return job.state == JobState::pending || job.passed_deadline ? absent : ended_at;
}

tl::unexpected<Error> no_such_job(const std::string& id) {
  return fail(Problem::not_found, "There is no job {}; `patchcensus jobs` lists yours.", id);
}

}  // namespace

// Leaves out the unknown ones: a job may be forgotten between a list and the reading of its page.
void Jobs::read(const std::vector<std::string>& ids, const Reply<std::vector<JobStatus>>& reply) {
  Transaction reading{.may_be_batched = ids.size() == 1};
  for (const std::string& id : ids) {
    reading.reads.push_back({.key = keys::pending + id});
    reading.reads.push_back({.key = keys::ended + id});
  }
  context_.ledger.transact_patiently(reading, [this, reply](const Result<Answer>& answer) {
    if (!answer) return reply(fail(answer.error()));
    std::vector<JobStatus> found;
    Revision newest = absent;
    for (const std::vector<Entry>& entries : answer->found) {
      if (entries.empty()) continue;
      const auto job = decode_record<JobRecord>(entries.front());
      if (!job) return reply(fail(job.error()));
      found.push_back(scheduler_.status_of(*job));
      newest = std::max(newest, to_be_marked(job->record, job->created));
    }
    marked_changes_.wait_for(newest, [reply, found = std::move(found)](const Result<>& marked) {
      marked ? reply(found) : reply(fail(marked.error()));
    });
  });
}

void Jobs::status(const std::string& id, const Reply<JobStatus>& reply) {
  if (const auto* job = find_in(context_.live().pending, id))
    return reply(scheduler_.status_of(*job));
  read({id}, [id, reply](const Result<std::vector<JobStatus>>& found) {
    if (!found) return reply(fail(found.error()));
    if (!found->empty()) return reply(found->front());
    reply(no_such_job(id));
  });
}

void Jobs::status(const Caller& caller, const std::string& id, const Reply<JobStatus>& reply) {
  status(id, [caller, id, reply](Result<JobStatus> found) {
    found && !may_see(caller, found->job) ? reply(no_such_job(id)) : reply(std::move(found));
  });
}

std::function<void()> Jobs::wait(const Caller& caller, const std::string& id, Duration longest,
                                 const Reply<JobStatus>& reply) {
  const auto* job = find_in(context_.live().pending, id);
  if (longest <= Duration{} || !job || !may_see(caller, job->record)) {
    status(caller, id, reply);
    return nullptr;
  }
  if (const size_t waits = waiting_clients_.of(caller.user); waits >= max_waits_per_user) {
    reply(fail(Problem::overloaded, "You are waiting {} times at once; wait less.", waits));
    return nullptr;
  }
  waiting_clients_.on_begin(caller.user);
  waiters_[id][++tickets_] = [this, user = caller.user, reply](Result<JobStatus> status) {
    const bool has_ended = status && status->job.state != JobState::pending;
    waiting_clients_.on_end(user, has_ended, context_.loop.now());
    reply(std::move(status));
  };
  const auto stop = [this, id, ticket = tickets_] { stop_waiting(id, ticket); };
  context_.loop.after(longest, stop);
  return stop;
}

void Jobs::stop_waiting(const std::string& id, uint64_t ticket) {
  const auto job = waiters_.find(id);
  if (job == waiters_.end() || !job->second.contains(ticket)) return;
  const Reply<JobStatus> reply = job->second.extract(ticket).mapped();
  if (job->second.empty()) waiters_.erase(job);
  // Any poll since the question came will do, and under load another would take long.
  if (context_.loop.now() - last_poll_ < fresh_enough) return status(id, reply);
  context_.ledger.catch_up([this, id, reply](const Result<>& caught_up) {
    caught_up ? status(id, reply) : reply(fail(caught_up.error()));
  });
}

Reply<JobStatus> Jobs::take_waiters(const std::string& id) {
  auto waiters = std::move(waiters_[id]);
  waiters_.erase(id);
  return [waiters = std::move(waiters)](const Result<JobStatus>& status) {
    for (const auto& [ticket, reply] : waiters) reply(status);
  };
}

bool Jobs::awaits_other_nodes() const {
  return std::ranges::any_of(waiters_, [this](const auto& awaited) {
    const auto* job = find_in(context_.live().pending, awaited.first);
    return job && job->record.driver != context_.settings.node_name;
  });
}

void Jobs::on_poll() {
  last_poll_ = context_.loop.now();
  std::vector<std::string> ended;
  for (const auto& [id, waiters] : waiters_) {
    if (!context_.live().pending.contains(id)) ended.push_back(id);
  }
  for (const std::string& id : ended) status(id, take_waiters(id));
}

// An end that this node wrote needs no reading back. It is marked even if nobody waits for it, so
// that it can be shown if the store then goes away.
void Jobs::on_commit(const Transaction& transaction, Revision revision) {
  for (const Put& put : transaction.puts) {
    if (!put.key.starts_with(keys::ended)) continue;
    const std::string id = put.key.substr(keys::ended.size());
    const auto job = decode_record<JobRecord>({put.key, put.value});
    marked_changes_.wait_for(
        job ? to_be_marked(job->record, revision) : absent,
        [job, reply = take_waiters(id)](const Result<>& marked) {
          if (!marked) return reply(fail(marked.error()));
          reply(job.map([](const auto& ended) { return JobStatus{ended.record}; }));
        });
  }
}

void Jobs::on_lost(const Error& error) {
  while (!waiters_.empty()) take_waiters(std::string(waiters_.begin()->first))(fail(error));
}

void Jobs::cancel(const Caller& caller, const std::string& id, const Reply<JobStatus>& reply) {
  const auto plan = [this, caller, id]() -> Result<Transaction> {
    const auto* job = find_in(context_.live().pending, id);
    if (!job || !may_see(caller, job->record)) return no_such_job(id);
    if (!caller.may_act_for(job->record.user)) {
      return fail(Problem::denied, "The job {} belongs to {}; ask them or an admin to cancel it.",
                  id, job->record.user);
    }
    if (job->record.cancelled) return fail(Problem::not_found, "It is cancelled already.");
    return cancelling(*job, caller.user);
  };
  const auto on_ended = [this, caller, id, reply](const Result<>& ended) {
    ended ? status(caller, id, reply) : reply(fail(ended.error()));
  };
  update_for(context_, caller, plan, [this, caller, id, on_ended](const Result<>& stopped) {
    if (!stopped && stopped.error().problem != Problem::not_found) return on_ended(stopped);
    const auto* job = find_in(context_.live().pending, id);
    if (!job || !may_see(caller, job->record)) return on_ended({});
    prove_for_a_client(context_, [this, id, on_ended](const Result<>& proven) {
      if (proven) return end_if_cancelled(id, on_ended);
      on_ended(fail(Problem::unavailable,
                    "The job has been stopped, but that is not confirmed; cancel it again. {}",
                    proven.error().message));
    });
  });
}

void Jobs::end_if_cancelled(const std::string& id, const Reply<>& reply) {
  const auto plan = [this, id]() -> Result<Transaction> {
    const auto* job = find_in(context_.live().pending, id);
    if (!job) return fail(Problem::not_found, "It has ended already.");
    if (job->record.cancelled) return ending_as_failed(context_, *job, job->record.error);
    return fail(Problem::unavailable, "The ledger was restored meanwhile; cancel the job again.");
  };
  context_.ledger.update(plan, [reply](const Result<>& ended) {
    reply(ended || ended.error().problem == Problem::not_found ? Result<>() : ended);
  });
}

// Their users may not ask again. A store that is only full gives no proof, and what such a job has
// written may be what fills it. One without files stays pending then, so that lists can show it.
void Jobs::end_those_cancelled() {
  std::vector<std::string> ids;
  for (const auto& [id, job] : context_.live().pending) {
    if (job.record.cancelled) ids.push_back(id);
  }
  if (ids.empty() || std::exchange(is_proving_, true)) return;
  context_.proof().prove([this, ids](const Result<std::string>& proven) {
    is_proving_ = false;
    if (!proven && !context_.proof().doubt().empty()) return;
    for (const std::string& id : ids) {
      const auto* job = find_in(context_.live().pending, id);
      if (!job || !(proven || job->record.kind == JobKind::import || !job->record.outputs.empty()))
        continue;
      end_if_cancelled(id, [](const Result<>& /*or_again*/) {});
    }
  });
}

void Jobs::list(const Caller& caller, const JobQuery& query, const Reply<JobPage>& reply) {
  std::string user = query.user;
  if (user.empty()) {
    user = caller.is_admin() ? keys::everybody : caller.user;
  } else if (!caller.may_act_for(user)) {
    return reply(fail(Problem::denied, "Only an admin may list another user's jobs."));
  }
  const std::string history = keys::history_of(user);
  const Read page{.key = history,
                  .prefix = true,
                  .after = query.after.empty() ? "" : history + query.after,
                  .limit = query.limit + 1};
  context_.ledger.transact_patiently({.reads = {page}}, [=, this](Result<Answer> answer) {
    if (!answer) return reply(fail(answer.error()));
    std::vector<Entry>& entries = answer->found.front();
    std::string next;
    if (entries.size() > query.limit) {
      entries.pop_back();
      next = entries.back().key.substr(history.size());
    }
    std::vector<std::string> ids;
    ids.reserve(entries.size());
    for (const Entry& entry : entries) ids.push_back(entry.value);
    if (ids.empty()) return reply(JobPage{});
    read(ids, [next, reply](const Result<std::vector<JobStatus>>& found) {
      reply(found.map([&](const auto& jobs) { return JobPage{jobs, next}; }));
    });
  });
}

}  // namespace patchcensus
