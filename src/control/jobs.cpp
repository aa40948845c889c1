#include "control/jobs.h"

#include <algorithm>

#include "control/scheduling/ending.h"
#include "ledger/keys.h"

namespace patchcensus {
namespace {

constexpr uint32_t max_waits_per_user = 4'000;

}  // namespace

// Leaves out the unknown ones: a job may be forgotten between a list and the reading of its page.
void Jobs::read(const std::vector<std::string>& ids, const Reply<std::vector<JobStatus>>& reply) {
  Transaction reading{.may_be_batched = ids.size() == 1};
  for (const std::string& id : ids) {
    reading.reads.push_back({.key = keys::pending + id});
    reading.reads.push_back({.key = keys::ended + id});
  }
  const auto statuses = [this](const Answer& answer) -> Result<std::vector<JobStatus>> {
    std::vector<JobStatus> found;
    for (const std::vector<Entry>& entries : answer.found) {
      if (entries.empty()) continue;
      TRY_ASSIGN(const auto job, decode_record<JobRecord>(entries.front()));
      found.push_back(scheduler_.status_of(job));
    }
    return found;
  };
  context_.ledger.transact_patiently(
      reading, [=](const Result<Answer>& answer) { reply(answer.and_then(statuses)); });
}

void Jobs::status(const std::string& id, const Reply<JobStatus>& reply) {
  if (const auto* job = find_in(context_.live().pending, id))
    return reply(scheduler_.status_of(*job));
  read({id}, [id, reply](const Result<std::vector<JobStatus>>& found) {
    if (!found) return reply(fail(found.error()));
    if (!found->empty()) return reply(found->front());
    reply(fail(Problem::not_found, "There is no job {}; `patchcensus jobs` lists yours.", id));
  });
}

void Jobs::wait(const Caller& caller, const std::string& id, Duration longest,
                const Reply<JobStatus>& reply) {
  if (longest <= Duration{} || !context_.live().pending.contains(id)) return status(id, reply);
  uint32_t& waits = waits_by_user_[caller.user];
  if (waits >= max_waits_per_user) {
    return reply(fail(Problem::overloaded, "You are waiting {} times at once; wait less.", waits));
  }
  ++waits;
  waiters_[id][++tickets_] = [&waits, reply](Result<JobStatus> status) {
    --waits;
    reply(std::move(status));
  };
  context_.loop.after(longest, [this, id, ticket = tickets_] { stop_waiting(id, ticket); });
}

void Jobs::stop_waiting(const std::string& id, uint64_t ticket) {
  const auto job = waiters_.find(id);
  if (job == waiters_.end() || !job->second.contains(ticket)) return;
  const Reply<JobStatus> reply = job->second.extract(ticket).mapped();
  if (job->second.empty()) waiters_.erase(job);
  context_.ledger.catch_up([this, id, reply](const Result<>& caught_up) {
    caught_up ? status(id, reply) : reply(fail(caught_up.error()));
  });
}

Reply<JobStatus> Jobs::take_waiters(const std::string& id) {
  return [waiters = std::move(waiters_.extract(id).mapped())](const Result<JobStatus>& status) {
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
  std::vector<std::string> ended;
  for (const auto& [id, waiters] : waiters_) {
    if (!context_.live().pending.contains(id)) ended.push_back(id);
  }
  for (const std::string& id : ended) status(id, take_waiters(id));
}

// An end that this node wrote needs no reading back.
void Jobs::on_commit(const Transaction& transaction) {
  for (const Put& put : transaction.puts) {
    if (!put.key.starts_with(keys::ended)) continue;
    const std::string id = put.key.substr(keys::ended.size());
    if (!waiters_.contains(id)) continue;
    const auto job = decode_record<JobRecord>({put.key, put.value});
    take_waiters(id)(job.map([](const auto& ended) { return JobStatus{ended.record}; }));
  }
}

void Jobs::on_lost(const Error& error) {
  while (!waiters_.empty()) take_waiters(std::string(waiters_.begin()->first))(fail(error));
}

void Jobs::cancel(const Caller& caller, const std::string& id, const Reply<JobStatus>& reply) {
  const auto plan = [this, caller, id]() -> Result<Transaction> {
    const auto* job = find_in(context_.live().pending, id);
    if (!job) return fail(Problem::not_found, "The job is not pending.");
    if (!caller.may_act_for(job->record.user)) {
      return fail(Problem::denied, "The job {} belongs to {}; ask them or an admin to cancel it.",
                  id, job->record.user);
    }
    return ending_as_cancelled(context_, *job, caller.user);
  };
  update_for(context_, caller, plan, [this, id, reply](const Result<>& ended) {
    if (!ended && ended.error().problem != Problem::not_found) return reply(fail(ended.error()));
    status(id, reply);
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
