// Lets only so many blocking calls onto the loop's threads at once. With one gate for the store
// and another for the ledger, a store that is slow cannot take the threads that the ledger needs.
#pragma once

#include <algorithm>
#include <deque>
#include <functional>
#include <memory>
#include <set>
#include <utility>

#include "base/loop.h"

namespace patchcensus {

class Gate {
 public:
  // One user's calls leave `spare` places to the others. If those are several, the last is kept for
  // a user who has none, so that two users cannot lock out the rest.
  Gate(Loop& loop, size_t width, size_t spare = 0)
      : loop_(loop),
        free_(width),
        most_per_user_(width - spare),
        kept_for_newcomers_(spare > 1 ? 1 : 0) {}

  // Stands for the user below, if the call is one visitor's. A visitor gets half of a user's
  // places.
  [[nodiscard]] static std::string visitor_of(const std::string& user, const std::string& visitor) {
    return visitor.empty() ? user : user + '\n' + visitor;
  }

  // The gate in which a call holds its place, or null once it has ended.
  using Place = std::shared_ptr<Gate*>;

  // Like offload_for. Those that must wait go in the order of their coming, but visitors take
  // turns.
  template <class Work, class Then>
  void offload(const std::string& user, Work work, Then then, const Place& place = nullptr) {
    auto end = [this, user, place, then = std::move(then)](auto&& value) mutable {
      (place ? std::exchange(*place, nullptr) : this)->let_out(user);
      then(std::forward<decltype(value)>(value));
    };
    auto begin = [this, user, work = std::move(work), end = std::move(end)]() mutable {
      offload_for(loop_, account_of(user), std::move(work), std::move(end));
    };
    waiting_.emplace_back(user, std::move(begin));
    let_in();
  }

  // Takes over a call that is under way in another gate, if there is room for it here.
  [[nodiscard]] bool adopt(const std::string& user, const Place& place) {
    if (*place == nullptr || *place == this || !has_room_for(user)) return false;
    take_place(user);
    std::exchange(*place, this)->let_out(user);
    return true;
  }

 private:
  static std::string account_of(const std::string& user) { return user.substr(0, user.find('\n')); }

  [[nodiscard]] bool has_room_for(const std::string& user) const {
    const std::string account = account_of(user);
    const size_t held = inside_.count(account);
    return held < most_per_user_ && free_ > (held > 0 ? kept_for_newcomers_ : 0) &&
           (user == account || 2 * inside_.count(user) < most_per_user_);
  }

  void take_place(const std::string& user) {
    --free_;
    inside_.insert(user);
    if (user != account_of(user)) inside_.insert(account_of(user));
  }

  void let_out(const std::string& user) {
    ++free_;
    if (user != account_of(user)) inside_.erase(inside_.find(account_of(user)));
    inside_.erase(inside_.find(user));
    let_in();
  }

  void let_in() {
    if (free_ == 0) return;
    const auto next = std::ranges::find_if(
        waiting_, [this](const auto& call) { return has_room_for(call.first); });
    if (next == waiting_.end()) return;
    take_place(next->first);
    const auto [user, begin] = std::move(*next);
    waiting_.erase(next);
    if (user != account_of(user)) {
      std::stable_partition(waiting_.begin(), waiting_.end(),
                            [&own = user](const auto& call) { return call.first != own; });
    }
    begin();
  }

  Loop& loop_;
  size_t free_;
  size_t most_per_user_;
  size_t kept_for_newcomers_;
  std::multiset<std::string> inside_;  // The user of each call under way, and its visitor.
  std::deque<std::pair<std::string, std::function<void()>>> waiting_;
};

}  // namespace patchcensus
