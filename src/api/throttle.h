// Shares the loop's thread between users. That thread also runs the scheduler, so a user who kept
// it busy would slow down everybody's jobs.
//
// Each user has a queue. The next request in it starts when fewer than `max_turns` of that user's
// requests are in progress, and the user has had no more than a fifth of the thread's time lately.
//
// A request that waits too long is refused (journal/bounded-queues.md). The first limit is long, so
// that a burst gets through. Once one request has passed it, or a client has tired of waiting, the
// queue is *overloaded*: the limit is short, and stays so until none has been refused for a while.
#pragma once

#include <list>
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

  struct Limits {
    Duration in_a_burst = std::chrono::seconds(5);
    Duration when_overloaded = std::chrono::milliseconds(200);  // Clients wait 600 ms at first.
  };

  // These run on the loop's thread. `is_gone` must not call the throttle.
  struct Request {
    std::function<void(Turn)> work;
    std::function<void()> refuse;  // Without this, it waits for as long as it takes.
    std::function<bool()> is_gone = [] { return false; };  // Then it is dropped.
  };

  Throttle(Loop& loop, int max_turns, Limits limits);
  Throttle(Loop& loop, int max_turns) : Throttle(loop, max_turns, Limits()) {}
  ~Throttle() { mailbox_->shut(); }

  // Runs the work on the loop's thread when its turn comes, and charges its time to the user.
  void post(const std::string& user, Request request);
  void post(const std::string& user, std::function<void(Turn)> work) {
    post(user, Request{std::move(work)});
  }

  [[nodiscard]] bool is_overloaded(const std::string& user);

  // Whether a request that came now would probably be refused after its wait.
  [[nodiscard]] bool has_no_room_for(const std::string& user);

  // Runs `work` at once, and charges the time that it takes to the user.
  void charge(const std::string& user, const std::function<void()>& work);

  // The same for work that cannot be measured here, such as the ledger's.
  void charge(const std::string& user, Duration estimate);

 private:
  struct Waiting {
    Request request;
    Instant since;
  };
  struct User {
    std::list<Waiting> waiting;
    Instant overloaded_until;
    bool is_sweep_due = false;
    int turns = 0;
    bool is_starting = false;  // The loop has been asked to start the next request.
    Instant resume_at;
  };

  void schedule(const std::string& name);
  void start_next(const std::string& name);
  void end_turn(const std::string& name);
  void sweep_later(const std::string& name);
  void sweep(const std::string& name);

  Loop& loop_;
  const int max_turns_;
  const Limits limits_;
  std::shared_ptr<Mailbox> mailbox_;  // For turns, which may outlive this object.
  std::mutex mutex_;
  std::map<std::string, User> users_;
};

}  // namespace patchcensus
