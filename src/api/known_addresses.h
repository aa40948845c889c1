// The addresses from which users have lately shown a token. In a flood from very many addresses,
// nothing else tells a user's new connection from the rest.
#pragma once

#include <algorithm>
#include <deque>
#include <functional>
#include <map>
#include <set>
#include <string>

namespace patchcensus {

class KnownAddresses {
 public:
  void note(const std::string& user, const std::string& address) {
    std::deque<std::string>& own = by_user_[user];
    const bool is_new = !contains(address);
    if (std::erase(own, address) == 0) all_.insert(address);
    own.push_back(address);
    if (own.size() > most_per_user) {
      all_.erase(all_.find(own.front()));
      own.pop_front();
    }
    if (is_new && on_new_address) on_new_address();
  }

  [[nodiscard]] bool contains(const std::string& address) const { return all_.contains(address); }

  // Each user's latest comes before anybody's second.
  [[nodiscard]] std::set<std::string> latest(size_t most) const {
    std::set<std::string> found;
    for (size_t age = 1; age <= most_per_user; ++age) {
      for (const auto& [user, own] : by_user_) {
        if (age <= own.size() && found.size() < most) found.insert(own[own.size() - age]);
      }
    }
    return found;
  }

  std::function<void()> on_new_address;

 private:
  // So that a user cannot make a whole flood known.
  static constexpr size_t most_per_user = 8;

  std::map<std::string, std::deque<std::string>> by_user_;  // The latest last.
  std::multiset<std::string> all_;
};

}  // namespace patchcensus
