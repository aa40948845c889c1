#include "control/query/query_queue.h"

#include <algorithm>

namespace patchcensus {
namespace {

using Seconds = std::chrono::duration<double>;

// With each piece that ends, so the pace is that of about the last 64.
constexpr double fading = 63.0 / 64;

// A piece that stays this long shows a backlog at the workers, where no limit sees it.
constexpr Duration slow_stay = std::chrono::seconds(2);

// The costliest piece that one worker does whole is priced at less.
constexpr Duration long_stay = std::chrono::seconds(5);

}  // namespace

tl::unexpected<Error> too_much_waiting() {
  return fail(Problem::overloaded,
              "More queries are waiting than the cluster can answer soon; try again later.");
}

void QueryQueue::Running::add(const Piece& piece) {
  if (weight == 0) last_move = piece.started;
  weight += piece.weight;
  cost += piece.cost;
}

void QueryQueue::Running::remove(const Piece& piece, Instant now) {
  weight -= piece.weight;
  cost -= piece.cost;
  last_move = now;
  const auto its_cost = static_cast<double>(piece.cost);
  ended_cost = fading * ended_cost + its_cost;
  ended_cost_times_seconds =
      fading * ended_cost_times_seconds + its_cost * Seconds(now - piece.started).count();
}

// By Little's law, the workers do what is with them once in the time that a piece stays there.
// Pieces are about to take up the free weight too.
double QueryQueue::Running::seconds_for(uint64_t more_cost, uint64_t free_weight,
                                        Instant now) const {
  if (cost == 0) return 0;
  const double stay = std::max(ended_cost > 0 ? ended_cost_times_seconds / ended_cost : 0,
                               Seconds(now - last_move).count());
  const double fullness = static_cast<double>(weight) / static_cast<double>(weight + free_weight);
  return stay * fullness * static_cast<double>(more_cost) / static_cast<double>(cost);
}

QueryQueue::Limits QueryQueue::present_limits() {
  Limits limits = limits_();
  earned_room_ = std::min(earned_room_, static_cast<double>(limits.more_room));
  limits.room += static_cast<uint64_t>(earned_room_);
  return limits;
}

Result<> QueryQueue::check_room(const Asker& asker) {
  if (waiting_cost_ == 0) return {};
  const auto wait = duration_cast<Duration>(Seconds(seconds_to_wait(asker, present_limits())));
  return wait_limit_.refuses(wait, loop_.now()) ? too_much_waiting() : Result<>();
}

bool QueryQueue::is_held_up_by_another_visitor(const Asker& asker) const {
  const auto own = accounts_.find(asker.account);
  if (own == accounts_.end() || own->second.started.empty() || asker.visitor.empty()) return false;
  const Piece& oldest = *own->second.started.front();
  return oldest.asker.visitor != asker.visitor && loop_.now() - oldest.started > long_stay;
}

bool QueryQueue::has_another_visitor(const Asker& asker) const {
  const auto found = accounts_.find(asker.account);
  if (found == accounts_.end()) return false;
  const Account& own = found->second;
  const auto is_anothers = [&](const Piece* piece) {
    return piece->asker.visitor != asker.visitor;
  };
  const auto is_another = [&](const Visitor& visitor) { return visitor.name != asker.visitor; };
  return std::ranges::any_of(own.started, is_anothers) ||
         std::ranges::any_of(own.turns, is_another);
}

// All take turns, so no other gets further meanwhile than the asker itself. A busy visitor or
// account is therefore refused long before it could lock anybody out. But accounts that have yet to
// come will pass a busy one, which only its own pace shows.
double QueryQueue::seconds_to_wait(const Asker& asker, const Limits& limits) const {
  const auto free_beside = [&](uint64_t own_weight) {
    return (limits.room - std::min(limits.room, own_weight + running_.weight)) / 2;
  };
  uint64_t in_account = 0;
  double at_own_pace = 0;
  if (const auto own = accounts_.find(asker.account); own != accounts_.end()) {
    const auto& turns = own->second.turns;
    const auto visitor = std::ranges::find(turns, asker.visitor, &Visitor::name);
    const uint64_t most = limits.turn + (visitor == turns.end() ? 0 : visitor->waiting_cost);
    for (const Visitor& each : turns) in_account += std::min(each.waiting_cost, most);
    const Running& running = own->second.running;
    at_own_pace = running.seconds_for(in_account, free_beside(running.weight), loop_.now());
  }
  uint64_t in_all = in_account;
  for (const auto& [name, account] : accounts_) {
    if (name != asker.account) in_all += std::min(account.waiting_cost, in_account + limits.turn);
  }
  return std::max({at_own_pace,
                   running_.seconds_for(in_all, free_beside(running_.weight), loop_.now()),
                   static_cast<double>(in_all) / static_cast<double>(limits.per_second)});
}

QueryQueue::Ticket QueryQueue::enter(const Asker& asker, uint64_t query, uint64_t cost,
                                     std::function<void()> start, uint64_t most_at_once) {
  Account& account = accounts_[asker.account];
  if (account.turns.empty()) account.served_at = ++events_;
  auto visitor = std::ranges::find(account.turns, asker.visitor, &Visitor::name);
  if (visitor == account.turns.end()) visitor = account.turns.insert(visitor, {asker.visitor});
  const auto piece =
      std::make_shared<Piece>(Piece{asker, query, cost, std::move(start), most_at_once});
  visitor->waiting[query].push_back(piece);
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
    const auto query = visitor->waiting.find(piece->query);
    std::erase(query->second, piece);
    if (query->second.empty()) visitor->waiting.erase(query);
    visitor->waiting_cost -= piece->cost;
    account.waiting_cost -= piece->cost;
    waiting_cost_ -= piece->cost;
    if (visitor->waiting.empty()) account.turns.erase(visitor);
  } else {
    account.started.erase(piece->among_started);
    account.running.remove(*piece, loop_.now());
    running_.remove(*piece, loop_.now());
    earned_room_ =
        loop_.now() - piece->started < slow_stay ? earned_room_ + 0.25 : earned_room_ * 0.875;
    if (--running_pieces_[piece->query] == 0) running_pieces_.erase(piece->query);
  }
  if (account.turns.empty() && account.running.weight == 0) accounts_.erase(piece->asker.account);
  if (waiting_cost_ > 0) start_pieces_later();
  if (accounts_.empty()) running_ = {};
}

// Later, so that nobody's callback runs within its own call.
void QueryQueue::start_pieces_later() {
  if (!std::exchange(is_start_due_, true)) loop_.after({}, [this] { start_pieces(); });
}

void QueryQueue::start_pieces() {
  is_start_due_ = false;
  const Limits limits = present_limits();
  std::vector<std::function<void()>> starts;
  while (const auto next = next_turn(limits)) {
    if (next->account->running.weight + running_.weight >= limits.room) break;
    starts.push_back(give_place(*next, limits));
  }
  for (const auto& start : starts) start();
}

// Of those that wait, the one that has least with the workers, and then has waited longest.
std::optional<QueryQueue::Turn> QueryQueue::next_turn(const Limits& limits) {
  std::optional<Turn> next;
  if (waiting_cost_ == 0) return next;
  const auto rank_of = [](const Account& each) {
    return std::pair(each.running.weight, each.served_at);
  };
  for (auto& [name, account] : accounts_) {
    if (next && rank_of(account) >= rank_of(*next->account)) continue;
    if (const auto turn = next_turn_in(account, limits)) next = turn;
  }
  return next;
}

std::optional<QueryQueue::Turn> QueryQueue::next_turn_in(Account& account,
                                                         const Limits& limits) const {
  for (auto visitor = account.turns.begin(); visitor != account.turns.end(); ++visitor) {
    for (const auto& [query, pieces] : visitor->waiting) {
      const auto running = running_pieces_.find(query);
      if (running == running_pieces_.end() ||
          running->second < std::min(limits.pieces_of_a_query, pieces.front()->most_at_once))
        return Turn{&account, visitor, query};
    }
  }
  return std::nullopt;
}

std::function<void()> QueryQueue::give_place(const Turn& turn, const Limits& limits) {
  Account& account = *turn.account;
  Visitor& visitor = *turn.visitor;
  auto& pieces = visitor.waiting.at(turn.query);
  const auto piece = std::move(pieces.front());
  pieces.pop_front();
  if (pieces.empty()) visitor.waiting.erase(turn.query);
  visitor.waiting_cost -= piece->cost;
  visitor.cost_in_this_turn += piece->cost;
  if (visitor.waiting.empty()) {
    account.turns.erase(turn.visitor);
  } else if (visitor.cost_in_this_turn >= limits.turn) {
    visitor.cost_in_this_turn = 0;
    account.turns.splice(account.turns.end(), account.turns, turn.visitor);
  }
  ++running_pieces_[turn.query];
  piece->started = loop_.now();
  piece->weight = std::clamp(piece->cost, limits.least_weight, limits.most_weight);
  account.waiting_cost -= piece->cost;
  account.running.add(*piece);
  piece->among_started = account.started.insert(account.started.end(), piece.get());
  account.served_at = ++events_;
  waiting_cost_ -= piece->cost;
  running_.add(*piece);
  return std::exchange(piece->start, nullptr);
}

}  // namespace patchcensus
