#include "control/query/query_queue.h"

#include <algorithm>

namespace patchcensus {
namespace {

using Seconds = std::chrono::duration<double>;

// With each piece that ends, so the pace is that of about the last 64.
constexpr double fading = 63.0 / 64;

}  // namespace

tl::unexpected<Error> too_much_waiting() {
  return fail(Problem::overloaded,
              "More queries are waiting than the cluster can answer soon; try again later.");
}

// By Little's law, the workers do what is with them once in the time that a piece stays there.
Result<> QueryQueue::check_room(const Asker& asker) {
  if (waiting_cost_ == 0) return {};
  const Limits limits = limits_();
  const auto ahead = static_cast<double>(cost_ahead_of(asker, limits));
  double seconds = ahead / static_cast<double>(limits.per_second);
  if (running_cost_ > 0) {
    const double stay = std::max(ended_cost_ > 0 ? ended_cost_times_seconds_ / ended_cost_ : 0,
                                 Seconds(loop_.now() - last_move_).count());
    const uint64_t at_once = std::max(running_cost_, running_cost_ * (limits.room / 2 / weight_));
    seconds = std::max(seconds, stay * ahead / static_cast<double>(at_once));
  }
  if (!wait_limit_.refuses(duration_cast<Duration>(Seconds(seconds)), loop_.now())) return {};
  return too_much_waiting();
}

// All take turns, so no other gets further meanwhile than the asker itself. A busy visitor or
// account is therefore refused long before it could lock anybody out.
uint64_t QueryQueue::cost_ahead_of(const Asker& asker, const Limits& limits) const {
  uint64_t in_account = 0;
  if (const auto own = accounts_.find(asker.account); own != accounts_.end()) {
    const auto& turns = own->second.turns;
    const auto visitor = std::ranges::find(turns, asker.visitor, &Visitor::name);
    const uint64_t most = limits.turn + (visitor == turns.end() ? 0 : visitor->waiting_cost);
    for (const Visitor& each : turns) in_account += std::min(each.waiting_cost, most);
  }
  uint64_t in_all = in_account;
  for (const auto& [name, account] : accounts_) {
    if (name != asker.account) in_all += std::min(account.waiting_cost, in_account + limits.turn);
  }
  return in_all;
}

QueryQueue::Ticket QueryQueue::enter(const Asker& asker, uint64_t cost,
                                     std::function<void()> start) {
  Account& account = accounts_[asker.account];
  if (account.turns.empty()) account.served_at = ++events_;
  auto visitor = std::ranges::find(account.turns, asker.visitor, &Visitor::name);
  if (visitor == account.turns.end()) visitor = account.turns.insert(visitor, {asker.visitor});
  const auto piece = std::make_shared<Piece>(Piece{asker, cost, std::move(start)});
  visitor->waiting.push_back(piece);
  visitor->waiting_cost += cost;
  account.waiting_cost += cost;
  waiting_cost_ += cost;
  start_pieces_later();
  return {piece.get(), [this, piece](void* /*piece*/) { leave(piece); }};
}

void QueryQueue::leave(const std::shared_ptr<Piece>& piece) {
  Account& account = accounts_.at(piece->asker.account);
  if (piece->start) {
    const auto visitor = std::ranges::find(account.turns, piece->asker.visitor, &Visitor::name);
    std::erase(visitor->waiting, piece);
    visitor->waiting_cost -= piece->cost;
    account.waiting_cost -= piece->cost;
    waiting_cost_ -= piece->cost;
    if (visitor->waiting.empty()) account.turns.erase(visitor);
  } else {
    account.weight -= piece->weight;
    note_end_of(*piece);
  }
  if (account.turns.empty() && account.weight == 0) accounts_.erase(piece->asker.account);
  if (waiting_cost_ > 0) start_pieces_later();
  if (accounts_.empty()) ended_cost_ = ended_cost_times_seconds_ = 0;
}

void QueryQueue::note_end_of(const Piece& piece) {
  weight_ -= piece.weight;
  running_cost_ -= piece.cost;
  last_move_ = loop_.now();
  const auto cost = static_cast<double>(piece.cost);
  ended_cost_ = fading * ended_cost_ + cost;
  ended_cost_times_seconds_ =
      fading * ended_cost_times_seconds_ + cost * Seconds(last_move_ - piece.started).count();
}

// Later, so that nobody's callback runs within its own call.
void QueryQueue::start_pieces_later() {
  if (!std::exchange(is_start_due_, true)) loop_.after({}, [this] { start_pieces(); });
}

void QueryQueue::start_pieces() {
  is_start_due_ = false;
  const Limits limits = limits_();
  std::vector<std::function<void()>> starts;
  while (Account* const next = next_account()) {
    if (next->weight + weight_ >= limits.room) break;
    starts.push_back(give_place(*next, limits));
  }
  for (const auto& start : starts) start();
}

// Of those that wait, the one that has least with the workers, and then has waited longest.
QueryQueue::Account* QueryQueue::next_account() {
  Account* next = nullptr;
  if (waiting_cost_ == 0) return next;
  const auto rank_of = [](const Account& each) { return std::pair(each.weight, each.served_at); };
  for (auto& [name, account] : accounts_) {
    if (!account.turns.empty() && (!next || rank_of(account) < rank_of(*next))) next = &account;
  }
  return next;
}

std::function<void()> QueryQueue::give_place(Account& account, const Limits& limits) {
  Visitor& visitor = account.turns.front();
  const auto piece = std::move(visitor.waiting.front());
  visitor.waiting.pop_front();
  visitor.waiting_cost -= piece->cost;
  visitor.cost_in_this_turn += piece->cost;
  if (visitor.waiting.empty()) {
    account.turns.pop_front();
  } else if (visitor.cost_in_this_turn >= limits.turn) {
    visitor.cost_in_this_turn = 0;
    account.turns.splice(account.turns.end(), account.turns, account.turns.begin());
  }
  piece->started = loop_.now();
  piece->weight = std::clamp(piece->cost, limits.least_weight, limits.most_weight);
  if (weight_ == 0) last_move_ = piece->started;
  account.waiting_cost -= piece->cost;
  account.weight += piece->weight;
  account.served_at = ++events_;
  waiting_cost_ -= piece->cost;
  running_cost_ += piece->cost;
  weight_ += piece->weight;
  return std::exchange(piece->start, nullptr);
}

}  // namespace patchcensus
