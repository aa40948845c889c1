#include "control/ledger_session.h"

#include <spdlog/spdlog.h>

#include "ledger/keys.h"

namespace patchcensus {
namespace {

using namespace std::chrono_literals;

constexpr Duration patience = 1500ms;  // An election takes about 0.4 s.
constexpr Duration read_all_after = 8s;
constexpr Duration gathering = 20ms;
constexpr Duration retry_pause = 20ms;

// A poll costs etcd and this node some microseconds for each pending job. With thousands, polls
// that followed each other at once left no time to run them (journal/bounded-queues.md).
constexpr size_t jobs_that_cost_a_poll_little = 200;
constexpr Duration rest_per_further_job = 25us;

// Reads that followed each other at once took a core of etcd for each node. So the more share one,
// the longer they gather for the next.
constexpr Duration rest_per_further_asker = 400us;
constexpr Duration longest_rest_for_askers = 3ms;

// With no more, a poll takes about as long as a probe.
constexpr size_t keys_that_cost_a_poll_little = 1000;

constexpr uint64_t own_removal_slots = 80;

}  // namespace

LedgerSession::LedgerSession(Loop& loop, KeyValue& key_value, std::string node_name,
                             Duration poll_every, Duration poll_at_rest_every)
    : loop_(loop),
      key_value_(key_value),
      node_name_(std::move(node_name)),
      poll_every_(poll_every),
      poll_at_rest_every_(poll_at_rest_every) {}

void LedgerSession::start(Hooks hooks) {
  hooks_ = std::move(hooks);
  loop_.after({}, [this] { poll(); });
}

void LedgerSession::catch_up(Reply<> reply) {
  if (lost_) return reply(fail(*lost_));
  on_next_poll_.push_back(std::move(reply));
  catch_up_once_rested();
}

void LedgerSession::catch_up_once_rested() {
  if (polling_ || on_next_poll_.empty()) return;
  if (loop_.now() >= rest_until_) {
    const bool expects_news =
        polls_with_news_ >= 3 && mirror_.key_count() <= keys_that_cost_a_poll_little;
    return expects_news || mirror_.is_known_to_lag() || unanswered_since_ ? poll() : probe();
  }
  if (std::exchange(is_resting_, true)) return;
  loop_.after(rest_until_ - loop_.now(), [this] {
    is_resting_ = false;
    catch_up_once_rested();
  });
}

// The regular polls go on beside probes, and send the heartbeats. A poll also deals with any error.
void LedgerSession::probe() {
  polling_ = true;
  unanswered_since_ = loop_.now();
  on_this_poll_ = std::exchange(on_next_poll_, {});
  offload_for(
      loop_, [this] { return key_value_.transact({.reads = {{.key = keys::clock}}}); },
      [this](const Result<Answer>& answer) {
        const bool is_current = answer && mirror_.is_current_at(*answer);
        if (is_current) {
          polls_with_news_ = 0;
          hooks_.on_poll();
          end_round();
        }
        polling_ = false;
        is_current && !is_poll_due_ ? catch_up_once_rested() : poll();
      });
}

void LedgerSession::end_round() {
  unanswered_since_.reset();
  const auto further_jobs = static_cast<int64_t>(
      std::max(live().pending.size(), jobs_that_cost_a_poll_little) - jobs_that_cost_a_poll_little);
  const Duration for_askers = rest_per_further_asker * (std::ssize(on_this_poll_) - 1);
  rest_until_ = loop_.now() + std::max(std::min(further_jobs * rest_per_further_job, poll_every_),
                                       std::min(for_askers, longest_rest_for_askers));
  for (const auto& reply : std::exchange(on_this_poll_, {})) reply({});
}

void LedgerSession::catch_up_unhurried(Reply<> reply) {
  unhurried_.push_back(std::move(reply));
  if (unhurried_.size() > 1) return;
  loop_.after(gathering, [this] {
    catch_up([replies = std::exchange(unhurried_, {})](const Result<>& caught_up) {
      for (const auto& each : replies) each(caught_up);
    });
  });
}

void LedgerSession::poll() {
  is_poll_due_ = polling_;
  if (polling_) return;
  polling_ = true;
  ++polls_;
  poll_left_ = loop_.now();
  if (!unanswered_since_) unanswered_since_ = poll_left_;
  for (auto& reply : std::exchange(on_next_poll_, {})) on_this_poll_.push_back(std::move(reply));
  Transaction transaction{.reads = {mirror_.next_poll()}};
  // What this node has missed may be too much for one answer, and only a full read comes in pages.
  if (poll_left_ - *unanswered_since_ > read_all_after) {
    transaction.reads.front().written_after = absent;
  } else if (auto reads = mirror_.short_poll(); !reads.empty()) {
    transaction.reads = std::move(reads);
  }
  if (auto heartbeat = hooks_.heartbeat()) transaction.puts.push_back(std::move(*heartbeat));
  offload_for(
      loop_,
      [this, transaction] {
        const bool reads_all = transaction.reads.front().written_after == absent;
        return reads_all ? key_value_.transact_in_pages(transaction)
                         : key_value_.transact(transaction);
      },
      [this](const Result<Answer>& answer) { on_poll_answer(answer); });
}

void LedgerSession::on_poll_answer(const Result<Answer>& answer) {
  const Revision before = mirror_.revision();
  const bool current = answer && mirror_.take_poll(*answer);
  if (current) {
    if (std::exchange(lost_, std::nullopt)) spdlog::info("The ledger answers again.");
    polls_with_news_ = mirror_.revision() == before ? 0 : std::min(polls_with_news_ + 1, 3);
    hooks_.on_poll();
    end_round();
  } else if (!answer && loop_.now() - *unanswered_since_ > patience) {
    if (!lost_) spdlog::warn("The ledger does not answer: {}", answer.error().message);
    const char* const cause =
        hooks_.lacks_store() ? "cannot use its store" : "cannot reach a majority of the ledger";
    lost_ =
        Error{Problem::unavailable, fmt::format("This control node {}, so try another or wait ({})",
                                                cause, answer.error().message)};
    for (const auto& reply : std::exchange(on_this_poll_, {})) reply(fail(*lost_));
    for (const auto& reply : std::exchange(on_next_poll_, {})) reply(fail(*lost_));
    hooks_.on_lost(*lost_);
  }
  polling_ = false;
  if (answer && !current) return poll();
  poll_later();
  if (answer) catch_up_once_rested();
}

// A client who waits here for another node's job learns of its end from a poll. So they come
// sooner then, as long as they take no more than a fifth of the time. Without any job
// there is nothing to watch, and each request catches up by itself.
Duration LedgerSession::pause_before_poll() const {
  if (!on_this_poll_.empty()) return retry_pause;
  if (live().pending.empty() && !unanswered_since_) return poll_at_rest_every_;
  if (!hooks_.is_awaited()) return poll_every_;
  return std::min(poll_every_, std::max(retry_pause, 4 * (loop_.now() - poll_left_)));
}

void LedgerSession::poll_later() {
  loop_.after(std::max(pause_before_poll(), rest_until_ - loop_.now()), [this, polls = polls_] {
    if (polls == polls_) poll();
  });
}

Batcher::Send LedgerSession::sender_through(Gate& gate) {
  // NOLINTNEXTLINE(performance-unnecessary-value-param): clang-tidy 19 misses the move.
  return [this, &gate](Transaction transaction, Reply<Answer> reply) {
    gate.offload(
        "", [this, sent = std::move(transaction)] { return key_value_.transact(sent); },
        std::move(reply));
  };
}

// A mirror that misses a note of a removal must read all pending jobs again (ledger/mirror.h).
// Slots by hash collide once jobs end by the dozen between two polls, so each node uses its own in
// turn.
void LedgerSession::use_own_removal_slots(Transaction& transaction) {
  for (Put& put : transaction.puts) {
    if (!put.key.starts_with(keys::removed)) continue;
    put.key = fmt::format("{}{}-{}", keys::removed, node_name_, removals_++ % own_removal_slots);
  }
}

void LedgerSession::transact(Transaction transaction, Reply<Answer> reply) {
  if (transaction.may_be_batched) use_own_removal_slots(transaction);
  // One such record would stop the collection of garbage for everybody.
  for (const Put& put : transaction.puts) {
    if (const auto sound = check_reads_back(put); !sound) return reply(fail(sound.error()));
  }
  auto on_answer = [this, transaction, reply = std::move(reply)](Result<Answer> answer) {
    if (answer && answer->held && !transaction.puts.empty()) {
      const bool was_at_rest = live().pending.empty();
      mirror_.take_own_write(transaction, *answer);
      hooks_.on_commit(transaction, answer->revision);
      if (was_at_rest) reschedule_poll();
    }
    reply(std::move(answer));
  };
  if (!transaction.may_be_batched) return sender_through(gate_)(std::move(transaction), on_answer);
  Batcher& batcher = transaction.writes() ? writes_ : reads_;
  batcher.transact(std::move(transaction), std::move(on_answer));
}

void LedgerSession::transact_patiently(const Transaction& transaction, const Reply<Answer>& reply) {
  if (lost_) return reply(fail(*lost_));
  retry_until(loop_.now() + patience, transaction, reply);
}

void LedgerSession::get(const std::string& key, const Reply<std::optional<Entry>>& reply) {
  transact_patiently({.reads = {{.key = key}}}, [reply](const Result<Answer>& answer) {
    if (!answer) return reply(fail(answer.error()));
    const std::vector<Entry>& found = answer->found.front();
    reply(found.empty() ? std::nullopt : std::optional(found.front()));
  });
}

void LedgerSession::retry_until(Instant deadline, const Transaction& transaction,
                                const Reply<Answer>& reply) {
  transact(transaction, [=, this](Result<Answer> answer) {
    if (answer || answer.error().problem != Problem::unavailable || loop_.now() >= deadline) {
      return reply(std::move(answer));
    }
    loop_.after(retry_pause, [=, this] { retry_until(deadline, transaction, reply); });
  });
}

void LedgerSession::update(const std::function<Result<Transaction>()>& plan, const Reply<>& reply) {
  auto transaction = plan();
  if (!transaction) return reply(fail(transaction.error()));
  transact(std::move(*transaction), [=, this](const Result<Answer>& answer) {
    if (!answer) return reply(fail(answer.error()));
    if (answer->held) return reply({});
    catch_up([=, this](const Result<>& caught_up) {
      caught_up ? update(plan, reply) : reply(caught_up);
    });
  });
}

}  // namespace patchcensus
