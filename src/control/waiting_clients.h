// Counts the clients that wait on this node for each user's jobs, and tells when they are too many.
//
// A batch may stand in the queue for hours, since nobody sits waiting for most of its jobs. A crowd
// may not: its clients cost the node time for as long as they wait, and give up in the end. By
// Little's law, a newcomer would wait longer than the limit if more clients are waiting than were
// served within that time (journal/bounded-queues.md).
#pragma once

#include <algorithm>
#include <deque>
#include <map>
#include <string>

#include "base/loop.h"

namespace patchcensus {

class WaitingClients {
 public:
  // So few are no crowd, however long their jobs take.
  static constexpr size_t always_welcome = 32;

  // With a limit of zero, there are never too many.
  explicit WaitingClients(Duration limit) : limit_(limit) {}

  void on_begin(const std::string& user) { ++users_[user].waiting; }

  void on_end(const std::string& user, bool has_job_ended, Instant now) {
    User& own = users_.at(user);
    --own.waiting;
    if (has_job_ended) own.served.push_back(now);
    while (!own.served.empty() && now - own.served.front() >= limit_) own.served.pop_front();
  }

  [[nodiscard]] size_t of(const std::string& user) const {
    const auto own = users_.find(user);
    return own == users_.end() ? 0 : own->second.waiting;
  }

  [[nodiscard]] bool are_too_many(const std::string& user, Instant now) const {
    if (limit_ == Duration{} || of(user) <= always_welcome) return false;
    const User& own = users_.at(user);
    const auto served_lately =
        own.served.end() - std::ranges::upper_bound(own.served, now - limit_);
    return std::cmp_greater(own.waiting, served_lately);
  }

 private:
  struct User {
    size_t waiting = 0;
    std::deque<Instant> served;  // Ascending.
  };

  Duration limit_;
  std::map<std::string, User> users_;
};

}  // namespace patchcensus
