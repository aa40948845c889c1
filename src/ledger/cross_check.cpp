#include "ledger/cross_check.h"

#include <algorithm>
#include <thread>

#include "ledger/etcd_messages.h"

namespace patchcensus {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;
using std::chrono::milliseconds;

// The first timeout is short, so that a frozen member costs little. Each round doubles it.
constexpr auto least_timeout = 100ms;
constexpr auto retry_span = 1s;
constexpr auto retry_pause = 10ms;

Result<MembersAnswer> read_from(const EtcdGateway& member, const Transaction& reads, Revision as_of,
                                milliseconds timeout) {
  const auto lacks_revision = [](const Result<Json>& response) {
    return !response && response.error().message.ends_with("future revision).");
  };
  // A past revision never changes, so a member that has it need not ask the leader first.
  auto response = member.call("kv/txn", request_for(reads, as_of, as_of != absent), timeout);
  if (lacks_revision(response))
    response = member.call("kv/txn", request_for(reads, as_of), timeout);
  if (response) {
    TRY_ASSIGN(Answer answer, answer_in(*response, reads));
    return MembersAnswer{std::move(answer), member.member_behind_name(*response)};
  }
  return fail(Error{lacks_revision(response) ? Problem::damaged : Problem::unavailable,
                    response.error().message});
}

bool found_the_same(const Answer& first, const Answer& second) {
  return first.found == second.found && first.counts == second.counts;
}

// Returns a revision that both have reached. `ids` are of those that agree, and gains the second.
Result<Revision> compare(const EtcdGateway& first, const EtcdGateway& second,
                         const Transaction& transaction, Answer& answer,
                         std::future<Result<MembersAnswer>> early_answer, milliseconds timeout,
                         std::vector<uint64_t>& ids) {
  const Transaction reads{.reads = answer.held ? transaction.reads : transaction.reads_otherwise};
  // A write is checked at its own revision. A read is checked against the newest, because a member
  // that has skipped some writes would agree with the others about the past.
  const bool wrote = answer.held && transaction.writes();
  TRY_ASSIGN(const MembersAnswer said,
             early_answer.valid()
                 ? early_answer.get()
                 : read_from(second, reads, wrote ? answer.revision : absent, timeout));
  if (said.member_id != 0 && std::ranges::count(ids, said.member_id) > 0)
    return fail(Problem::unavailable, "{} leads to another node's member.", second.url());
  const auto agreeing = [&](Revision reached) {
    ids.push_back(said.member_id);
    return reached;
  };
  const Answer& other = said.answer;
  answer.was_overtaken |= other.revision != answer.revision;
  if (found_the_same(answer, other)) return agreeing(std::min(answer.revision, other.revision));
  // A write may have come in between, so the member that answered earlier is asked again.
  if (!wrote && other.revision != answer.revision) {
    const bool other_is_later = other.revision > answer.revision;
    const Answer& later = other_is_later ? other : answer;
    TRY_ASSIGN(const MembersAnswer again,
               read_from(other_is_later ? first : second, reads, later.revision, timeout));
    if (found_the_same(again.answer, later)) return agreeing(answer.revision);
  }
  return fail(Problem::damaged, "The ledger's members at {} and {} disagree.", first.url(),
              second.url());
}

}  // namespace

Transaction with_evidence(Transaction transaction) {
  if (transaction.writes()) {
    const Read written{.key = transaction.puts.empty() ? transaction.removals.front()
                                                       : transaction.puts.front().key};
    transaction.reads.push_back(written);
    transaction.reads_otherwise.push_back(written);
  }
  for (const Condition& condition : transaction.conditions) {
    if (!transaction.writes()) transaction.reads.push_back({.key = condition.key});
    transaction.reads_otherwise.push_back({.key = condition.key});
  }
  return transaction;
}

Answer without_evidence(Answer answer, const Transaction& transaction) {
  answer.found.resize((answer.held ? transaction.reads : transaction.reads_otherwise).size());
  answer.counts.resize(answer.found.size());
  return answer;
}

CrossCheck::Pending CrossCheck::begin(size_t first, const Transaction& transaction) {
  Pending pending{.first = first, .start = Clock::now()};
  for (size_t step = 1; step < members_.size(); ++step)
    pending.others.push_back((first + step) % members_.size());
  for (const auto* comes_last : {&failed_last_time_, &is_slow_})
    std::stable_partition(pending.others.begin(), pending.others.end(),
                          [&](size_t other) { return !(*comes_last)[other]; });
  if (is_off() || transaction.writes() || !transaction.conditions.empty()) return pending;
  const auto reading = std::make_shared<std::packaged_task<Result<MembersAnswer>()>>(
      [&member = members_[pending.others.front()], transaction,
       timeout = least_timeout + 3 * usual_time_.load()] {
        return read_from(member, transaction, absent, timeout);
      });
  pending.early_answer = reading->get_future();
  threads_.post([reading] { (*reading)(); });
  return pending;
}

Result<> CrossCheck::confirm(Pending pending, const Transaction& transaction, Answer& answer) {
  if (is_off()) return {};
  const auto took = std::chrono::ceil<milliseconds>(Clock::now() - pending.start);
  usual_time_ = took;
  const auto give_up = Clock::now() + retry_span;
  std::vector<size_t> confirmers{pending.first};
  std::vector<uint64_t> ids{pending.first_id};
  Revision reached_by_all = answer.revision;
  for (milliseconds wait = least_timeout;; wait = std::min<milliseconds>(2 * wait, retry_span)) {
    Error error;
    for (const size_t second : pending.others) {
      if (std::ranges::count(confirmers, second) > 0) continue;
      const auto reached = compare(members_[pending.first], members_[second], transaction, answer,
                                   std::move(pending.early_answer), wait + 3 * took, ids);
      failed_last_time_[second] = !reached;
      if (!reached) {
        if (error.problem != Problem::damaged) error = reached.error();
        continue;
      }
      confirmers.push_back(second);
      reached_by_all = std::min(reached_by_all, *reached);
      if (confirmers.size() > members_.size() / 2) {
        answer.revision = reached_by_all;
        return {};
      }
    }
    if (error.problem == Problem::damaged || Clock::now() > give_up) return fail(error);
    std::this_thread::sleep_for(retry_pause);
  }
}

}  // namespace patchcensus
