#include "ledger/etcd.h"

#include <algorithm>
#include <thread>

#include "ledger/etcd_messages.h"

namespace patchcensus {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

// Long enough for an election.
constexpr auto retry_span = 700ms;
constexpr auto retry_pause = 10ms;
constexpr auto time_away = 3s;
constexpr auto status_timeout = 100ms;

}  // namespace

Result<Answer> Etcd::transact(const Transaction& transaction) {
  const Transaction checkable = with_evidence(transaction);
  const auto give_up = Clock::now() + retry_span;
  for (size_t tries = 1;; ++tries) {
    if (choice_ != first_choice_ && Clock::now() > return_at_.load()) {
      return_at_ = Clock::now() + time_away;
      choice_ = first_alive_from(first_choice_);
    }
    size_t choice = choice_;
    auto answer = ask(choice, checkable);
    if (answer) return without_evidence(std::move(*answer), transaction);
    if (answer.error().problem == Problem::damaged) damage_seen_ = true;
    // Of many calls that fail together, only the first moves the choice on.
    return_at_ = Clock::now() + time_away;
    if (choice == choice_) choice_.compare_exchange_strong(choice, first_alive_from(choice + 1));
    const bool may_have_written =
        transaction.writes() && answer.error().problem != Problem::conflict;
    if (may_have_written || Clock::now() > give_up) {
      return fail(Problem::unavailable,
                  "The ledger did not answer; try again, and check that most control nodes are "
                  "up. {}",
                  answer.error().message);
    }
    if (tries % members_.size() == 0) std::this_thread::sleep_for(retry_pause);
  }
}

void Etcd::set_slow(size_t member, bool is_slow) {
  cross_check_.set_slow(member, is_slow);
  if (is_slow && choice_ == member) choice_ = first_alive_from(member + 1);
}

// During an election the next member may be the very one that has died, and a transaction sent
// there would wait out its whole timeout. Its status needs no quorum, so that can be given far less
// time.
size_t Etcd::first_alive_from(size_t member) const {
  for (size_t step = 0; step < members_.size(); ++step) {
    const size_t other = (member + step) % members_.size();
    if (!cross_check_.is_slow(other) && members_[other].status(status_timeout)) return other;
  }
  return member % members_.size();
}

Result<Answer> Etcd::ask(size_t member, const Transaction& transaction) {
  Patience& patience = transaction.writes() ? write_patience_ : read_patience_;
  CrossCheck::Pending check = cross_check_.begin(member, transaction);
  const auto start = Clock::now();
  const auto response =
      members_[member].call("kv/txn", request_for(transaction),
                            transaction.may_be_slow ? longest_timeout : patience.get());
  if (!transaction.may_be_slow) {
    patience.learn(std::chrono::ceil<std::chrono::milliseconds>(Clock::now() - start),
                   response.has_value());
  }
  if (!response) return fail(response.error());
  TRY_ASSIGN(Answer answer, answer_in(*response, transaction));
  if (on_revision_) on_revision_(answer.revision);
  check.first_id = members_[member].member_behind_name(*response);
  TRY(cross_check_.confirm(std::move(check), transaction, answer));
  return answer;
}

void Etcd::Patience::learn(std::chrono::milliseconds took, bool answered) {
  if (answered) {
    timeout_ = std::clamp(3 * took, least_, longest_timeout);
  } else {
    timeout_ = std::clamp(3 * took / 2, get(), longest_timeout);
  }
}

}  // namespace patchcensus
