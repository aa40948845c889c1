#include "control/query/query_queue.h"

namespace patchcensus {

// Costs are only estimates, so the time that pieces have really waited counts too. Half of an
// account's room is kept for visitors who have little, so that a few busy ones lock nobody out.
Result<> QueryQueue::check_room(const Asker& asker) const {
  const auto found = accounts_.find(asker.account);
  if (found == accounts_.end()) return {};
  const Account& account = found->second;
  const Limits limits = limits_();
  const uint64_t share = limits.cost / accounts_.size();
  const Instant long_ago = loop_.now() - limits.longest_wait;
  bool is_full = account.cost > 2 * share ||
                 (!account.turns.empty() && account.turns.front().since < long_ago);
  if (const auto own = account.visitors.find(asker.visitor); own != account.visitors.end()) {
    const Visitor& visitor = own->second;
    is_full |= account.cost > share && visitor.cost > share / account.visitors.size();
    is_full |= !visitor.waiting.empty() && visitor.waiting.front()->came < long_ago;
  }
  if (!is_full) return {};
  return fail(Problem::overloaded,
              "Your queries have more work waiting than the cluster can do soon; try again later.");
}

QueryQueue::Ticket QueryQueue::enter(const Asker& asker, uint64_t cost,
                                     std::function<void()> start) {
  Account& account = accounts_[asker.account];
  Visitor& visitor = account.visitors[asker.visitor];
  if (visitor.waiting.empty()) account.turns.push_back({asker.visitor, loop_.now()});
  const auto piece = std::make_shared<Piece>(Piece{loop_.now(), std::move(start)});
  visitor.waiting.push_back(piece);
  ++visitor.pieces;
  visitor.cost += cost;
  account.cost += cost;
  start_pieces_later();
  return {piece.get(), [=, this](void* /*piece*/) { leave(asker, cost, piece); }};
}

void QueryQueue::leave(const Asker& asker, uint64_t cost, const std::shared_ptr<Piece>& piece) {
  Account& account = accounts_.at(asker.account);
  Visitor& visitor = account.visitors.at(asker.visitor);
  if (piece->start) {
    std::erase(visitor.waiting, piece);
    account.turns.remove_if(
        [&](const Turn& turn) { return visitor.waiting.empty() && turn.visitor == asker.visitor; });
  } else {
    --account.running;
  }
  visitor.cost -= cost;
  account.cost -= cost;
  if (--visitor.pieces == 0) account.visitors.erase(asker.visitor);
  if (account.visitors.empty()) return void(accounts_.erase(asker.account));
  if (!account.turns.empty()) start_pieces_later();
}

// Later, so that nobody's callback runs within its own call.
void QueryQueue::start_pieces_later() {
  if (!std::exchange(is_start_due_, true)) loop_.after({}, [this] { start_pieces(); });
}

void QueryQueue::start_pieces() {
  is_start_due_ = false;
  const size_t places = limits_().places;
  std::vector<std::function<void()>> starts;
  for (auto& [name, account] : accounts_) {
    while (account.running < places && !account.turns.empty()) {
      starts.push_back(give_place_to_next(account));
    }
  }
  for (const auto& start : starts) start();
}

std::function<void()> QueryQueue::give_place_to_next(Account& account) {
  std::string name = std::move(account.turns.front().visitor);
  account.turns.pop_front();
  Visitor& visitor = account.visitors.at(name);
  auto start = std::exchange(visitor.waiting.front()->start, nullptr);
  visitor.waiting.pop_front();
  if (!visitor.waiting.empty()) account.turns.push_back({std::move(name), loop_.now()});
  ++account.running;
  return start;
}

}  // namespace patchcensus
