// Decides which queries a control node takes, and whose piece goes to the workers next.
//
// Workers share their cores between accounts (cluster/sharing.h). This shares an account's part
// between its visitors: only a few of its pieces are with the workers at once, and the visitors
// take turns at those places. A query that could not begin soon is refused at once.
#pragma once

#include <deque>
#include <list>
#include <map>

#include "base/loop.h"
#include "base/result.h"

namespace patchcensus {

class QueryQueue {
 public:
  struct Asker {
    std::string account;
    std::string visitor;  // Empty if the account names none.
  };

  // These follow the number of workers, so they are asked for each time.
  struct Limits {
    Duration longest_wait{};
    uint64_t cost = 0;  // What the whole cluster does in that time.
    size_t places = 1;  // For the pieces of one account.
  };

  // A piece waits and then holds its place for as long as this lives.
  using Ticket = std::shared_ptr<void>;

  QueryQueue(Loop& loop, std::function<Limits()> limits)
      : loop_(loop), limits_(std::move(limits)) {}

  // Problem::overloaded if the asker, or its account, has more than its share waiting.
  [[nodiscard]] Result<> check_room(const Asker& asker) const;

  // Calls `start` later, in the piece's turn, unless the ticket has gone by then.
  [[nodiscard]] Ticket enter(const Asker& asker, uint64_t cost, std::function<void()> start);

 private:
  struct Piece {
    Instant came;
    std::function<void()> start;  // Null once it has its place.
  };
  struct Visitor {
    size_t pieces = 0;
    uint64_t cost = 0;
    std::deque<std::shared_ptr<Piece>> waiting;
  };
  struct Turn {
    std::string visitor;
    Instant since;
  };
  struct Account {
    std::map<std::string, Visitor> visitors;  // Those with unfinished pieces.
    std::list<Turn> turns;                    // One for each visitor with waiting pieces.
    uint64_t cost = 0;
    size_t running = 0;
  };

  void leave(const Asker& asker, uint64_t cost, const std::shared_ptr<Piece>& piece);
  void start_pieces_later();
  void start_pieces();
  [[nodiscard]] std::function<void()> give_place_to_next(Account& account);

  Loop& loop_;
  std::function<Limits()> limits_;
  std::map<std::string, Account> accounts_;  // Those with unfinished pieces.
  bool is_start_due_ = false;
};

}  // namespace patchcensus
