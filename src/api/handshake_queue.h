// Rations TLS handshakes, which anybody can ask for, and each of which takes a millisecond or two
// of the server's one thread. Only that thread may use it.
//
// All handshakes together get one step in each round of the thread, as one user would. No token is
// known yet, so their addresses take turns for that step.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <string>

#include "api/relayed_exchange.h"

namespace patchcensus {

class HandshakeQueue {
 public:
  // It returns false if its connection has closed meanwhile, which costs no turn. If it may not go
  // on, it closes its connection.
  using Step = std::function<bool(bool may_go_on)>;

  // Past `most_waiting`, the address with the most steps loses its oldest, and among equals the one
  // that has waited longest. Or else a flood would fill the ConnectionTable. `post` runs a function
  // later, on the server's thread.
  HandshakeQueue(size_t most_waiting, Mailbox::Post post)
      : most_waiting_(most_waiting), post_(std::move(post)) {}

  void add(const std::string& address, Step step);

 private:
  struct Waiting {
    Step step;
    uint64_t number = 0;  // In the order of coming.
  };

  void drop_one();
  void run_next_step();
  void plan_next_step();

  size_t most_waiting_;
  size_t waiting_ = 0;
  uint64_t steps_added_ = 0;
  Mailbox::Post post_;
  bool is_planned_ = false;
  std::map<std::string, std::deque<Waiting>> steps_;  // By address. None is empty.
  std::deque<std::string> turns_;                     // Each of those addresses once.
};

}  // namespace patchcensus
