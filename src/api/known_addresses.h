// The addresses from which users have lately shown a token. In a flood from very many addresses,
// nothing else tells a user's new connection from the rest.
#pragma once

#include <algorithm>
#include <deque>
#include <map>
#include <set>
#include <string>

namespace patchcensus {

class KnownAddresses {
 public:
  void note(const std::string& user, const std::string& address) {
    std::deque<std::string>& own = by_user_[user];
    if (std::erase(own, address) == 0) all_.insert(address);
    own.push_back(address);
    if (own.size() <= most_per_user) return;
    all_.erase(all_.find(own.front()));
    own.pop_front();
  }

  [[nodiscard]] bool contains(const std::string& address) const { return all_.contains(address); }

 private:
  // So that a user cannot make a whole flood known.
  static constexpr size_t most_per_user = 8;

  std::map<std::string, std::deque<std::string>> by_user_;  // The latest last.
  std::multiset<std::string> all_;
};

}  // namespace patchcensus
