// Answers questions about jobs, whichever node drives them.
//
// Every answer is what the ledger held at some moment between question and reply. The ledger's
// state of a job only moves forward, so it cannot seem to move back, whoever is asked. Nor can old
// disks move it back, since an end is not shown before it is marked (proof/marked_changes.h).
#pragma once

#include <map>
#include <string>
#include <vector>

#include "control/proof/marked_changes.h"
#include "control/scheduling/scheduler.h"
#include "control/tokens.h"
#include "control/waiting_clients.h"

namespace patchcensus {

struct JobQuery {
  std::string user;   // Empty for all that the caller may list.
  std::string after;  // A page's `next`.
  uint32_t limit = 100;
};

struct JobPage {
  std::vector<JobStatus> jobs;  // The newest first.
  std::string next;             // Empty on the last page.
};

class Jobs {
 public:
  static constexpr uint32_t max_page = 500;

  Jobs(Context& context, const Scheduler& scheduler, MarkedChanges& marked_changes)
      : context_(context), scheduler_(scheduler), marked_changes_(marked_changes) {}

  // Requires: the ledger has been caught up with since the question came.
  void status(const Caller& caller, const std::string& id, const Reply<JobStatus>& reply);

  // Like status, but holds back a pending one until the job ends or `longest` has passed. If it
  // does, it returns a function that ends the wait early.
  std::function<void()> wait(const Caller& caller, const std::string& id, Duration longest,
                             const Reply<JobStatus>& reply);

  // Replies with how the job ended, which may be as done. The job stops at once, but ends only on
  // proof. So while the store is away, it can be shown as pending and need not be hidden.
  void cancel(const Caller& caller, const std::string& id, const Reply<JobStatus>& reply);

  void list(const Caller& caller, const JobQuery& query, const Reply<JobPage>& reply);

  [[nodiscard]] bool awaits_other_nodes() const;
  [[nodiscard]] const WaitingClients& waiting_clients() const { return waiting_clients_; }

  void on_poll();
  void end_those_cancelled();
  void on_commit(const Transaction& transaction, Revision revision);
  void on_lost(const Error& error);

 private:
  using Waiters = std::map<uint64_t, Reply<JobStatus>>;

  void read(const std::vector<std::string>& ids, const Reply<std::vector<JobStatus>>& reply);
  void status(const std::string& id, const Reply<JobStatus>& reply);  // Whoever may see it.
  void end_if_cancelled(const std::string& id, const Reply<>& reply);
  void stop_waiting(const std::string& id, uint64_t ticket);
  [[nodiscard]] Reply<JobStatus> take_waiters(const std::string& id);

  Context& context_;
  const Scheduler& scheduler_;
  MarkedChanges& marked_changes_;
  bool is_proving_ = false;                 // For the jobs that are cancelled.
  std::map<std::string, Waiters> waiters_;  // By job id.
  WaitingClients waiting_clients_{context_.settings.max_queue_time};
  uint64_t tickets_ = 0;
  Instant last_poll_;
};

}  // namespace patchcensus
