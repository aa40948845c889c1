// Shares the loop's thread between users. That thread also runs the scheduler, so a user who kept
// it busy would slow down everybody's jobs.
//
// Each user has a queue. The next request in it starts when fewer than `max_turns` of that user's
// requests are in progress, and the user has had no more than a fifth of the thread's time lately.
// Requests over these limits are delayed, not refused.
#pragma once

#include <deque>
#include <map>
#include <mutex>
#include <string>

#include "api/relayed_exchange.h"
#include "base/loop.h"

namespace patchcensus {

// Its methods may be called from any thread.
class Throttle {
 public:
  // A request is in progress until the last copy of its turn is dropped.
  using Turn = std::shared_ptr<void>;

  Throttle(Loop& loop, int max_turns);
  ~Throttle() { mailbox_->shut(); }

  // Runs `work` on the loop's thread when its turn comes, and charges its time to the user.
  void post(const std::string& user, std::function<void(Turn)> work);

  // Runs `work` at once, and charges the time that it takes to the user.
  void charge(const std::string& user, const std::function<void()>& work);

  // The same for work that cannot be measured here, such as the ledger's.
  void charge(const std::string& user, Duration estimate);

 private:
  struct User {
    std::deque<std::function<void(Turn)>> waiting;
    int turns = 0;
    bool is_starting = false;  // The loop has been asked to start the next request.
    Instant resume_at;
  };

  void schedule(const std::string& name);
  void start_next(const std::string& name);
  void end_turn(const std::string& name);

  Loop& loop_;
  const int max_turns_;
  std::shared_ptr<Mailbox> mailbox_;  // For turns, which may outlive this object.
  std::mutex mutex_;
  std::map<std::string, User> users_;
};

}  // namespace patchcensus
