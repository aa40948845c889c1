// A control node's whole conversation with the ledger, without blocking.
//
// It polls the live records into a mirror. To read linearizably is to wait for a poll that left
// after the question came (catch_up), and then to look at the mirror. All who ask meanwhile share
// that poll, so a thousand clients cost etcd no more than one. A poll takes etcd longer the more
// records there are, so they first *probe*: they read one key, and poll only if the ledger's
// revision has moved (journal/query-path.md).
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "base/loop.h"
#include "control/batcher.h"
#include "control/gate.h"
#include "control/reply.h"
#include "ledger/mirror.h"

namespace patchcensus {

class LedgerSession {
 public:
  struct Hooks {
    std::function<std::optional<Put>()> heartbeat;  // What the next poll shall write, if anything.
    std::function<bool()> is_awaited;               // Whether a client is waiting for news.
    std::function<void()> on_poll;                  // After each that succeeded, or probe.
    std::function<void(const Transaction&, Revision)> on_commit;  // After each of our own.
    std::function<void(const Error&)> on_lost;  // The polls have been failing for a while.
    std::function<bool()> lacks_store = [] { return false; };  // Then the node keeps itself away.
  };

  static constexpr size_t calls_at_once = 16;  // Apart from the poll and the batches.
  static constexpr size_t offload_threads = 1 + calls_at_once + 2 * Batcher::batches_at_once;

  LedgerSession(Loop& loop, KeyValue& key_value, std::string node_name, Duration poll_every,
                Duration poll_at_rest_every);
  void start(Hooks hooks);

  [[nodiscard]] const LiveRecords& live() const { return mirror_.records(); }

  [[nodiscard]] Revision polled_revision() const { return mirror_.revision(); }

  // As clients see it (ledger/records.h). live() has every change up to it.
  [[nodiscard]] Revision revision() const {
    return shown_revision(mirror_.revision(), live().generation);
  }

  // The polls have been failing for a while, so live() may be old.
  [[nodiscard]] bool is_lost() const { return lost_.has_value(); }

  // Replies once live() holds every write that was committed before this call. It sits out an
  // election, and fails only when the ledger seems to have no quorum.
  void catch_up(Reply<> reply);

  // The same, for requests that come in floods: however many ask, at most 50 polls a second do.
  void catch_up_unhurried(Reply<> reply);

  // Call it when a client has begun to wait, as the next poll may then be due sooner.
  void reschedule_poll() {
    if (!polling_) poll_later();
  }

  // One try. If it commits, live() shows it before the reply.
  void transact(Transaction transaction, Reply<Answer> reply);

  // For a transaction that may safely be sent twice: tries for as long as an election may take.
  void transact_patiently(const Transaction& transaction, const Reply<Answer>& reply);

  // For a key that is not mirrored. It is as patient.
  void get(const std::string& key, const Reply<std::optional<Entry>>& reply);

  // Commits what `plan` makes of live(), catching up and planning again while the conditions fail.
  void update(const std::function<Result<Transaction>()>& plan, const Reply<>& reply);

 private:
  [[nodiscard]] Batcher::Send sender_through(Gate& gate);
  void use_own_removal_slots(Transaction& transaction);
  void poll();
  void catch_up_once_rested();
  void probe();
  void end_round();
  void on_poll_answer(const Result<Answer>& answer);
  void poll_later();
  [[nodiscard]] Duration pause_before_poll() const;
  void retry_until(Instant deadline, const Transaction& transaction, const Reply<Answer>& reply);

  Loop& loop_;
  KeyValue& key_value_;
  std::string node_name_;
  uint64_t removals_ = 0;
  Duration poll_every_;
  Duration poll_at_rest_every_;  // While no job is pending.
  Gate gate_{loop_, calls_at_once};
  Gate batch_gate_{loop_, 2 * Batcher::batches_at_once};

  // Apart, because a read that joined a write would have to wait for the members' disks.
  Batcher reads_{sender_through(batch_gate_), sender_through(gate_)};
  Batcher writes_{sender_through(batch_gate_), sender_through(gate_)};

  Hooks hooks_;
  Mirror mirror_;

  bool polling_ = false;      // Or probing.
  int polls_with_news_ = 0;   // In a row.
  bool is_poll_due_ = false;  // As soon as the probe is back.
  uint64_t polls_ = 0;
  std::vector<Reply<>> on_this_poll_;
  std::vector<Reply<>> on_next_poll_;
  Instant poll_left_;
  Instant rest_until_;
  bool is_resting_ = false;  // A timer is set to end the rest.
  std::vector<Reply<>> unhurried_;
  std::optional<Instant> unanswered_since_;
  std::optional<Error> lost_;
};

}  // namespace patchcensus
