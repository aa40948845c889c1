// Decides which queries a control node takes, and whose piece goes to the workers next.
//
// The workers get only enough pieces to stay busy, so the backlog is here, where it can be shared
// out and measured. An account may not have more with the workers than is left free, which always
// leaves room for a newcomer (as in api/quota.h). Its visitors take turns.
//
// A query is refused if the work ahead of it would take too long, at the pace at which pieces have
// lately been done (journal/query-admission.md).
#pragma once

#include <deque>
#include <list>
#include <map>
#include <optional>

#include "base/result.h"
#include "control/query/wait_limit.h"

namespace patchcensus {

[[nodiscard]] tl::unexpected<Error> too_much_waiting();

class QueryQueue {
 public:
  struct Asker {
    std::string account;
    std::string visitor;  // Empty if the account names none.
  };

  // In units of cost. They follow the number of workers, so they are asked for each time.
  struct Limits {
    uint64_t per_second = 1;    // What the whole cluster does at best.
    uint64_t room = 2;          // For the pieces that are with the workers. One account gets half.
    uint64_t more_room = 0;     // Quick pieces earn up to this much more, and slow ones lose it.
    uint64_t least_weight = 1;  // A piece takes up its cost there, within these bounds.
    uint64_t most_weight = 1;
    uint64_t turn = 1;  // A visitor's turn ends once it has started this much.
    uint64_t pieces_of_a_query = UINT64_MAX;  // With the workers. Later queries pass the rest.
  };

  // A piece waits and then holds its place for as long as this lives.
  using Ticket = std::shared_ptr<void>;

  QueryQueue(Loop& loop, WaitLimit wait_limit, std::function<Limits()> limits)
      : loop_(loop), wait_limit_(wait_limit), limits_(std::move(limits)) {}

  // Problem::overloaded if a further piece of this asker would wait too long.
  [[nodiscard]] Result<> check_room(const Asker& asker);

  // Calls `start` later, in the piece's turn, unless the ticket has gone by then. The pieces of
  // one query share its number, and `most_at_once` of them are with the workers.
  [[nodiscard]] Ticket enter(const Asker& asker, uint64_t query, uint64_t cost,
                             std::function<void()> start, uint64_t most_at_once = UINT64_MAX);

  // Whether the account's oldest piece with the workers has been there for long, and is not this
  // visitor's.
  [[nodiscard]] bool is_held_up_by_another_visitor(const Asker& asker) const;

  // Whether another visitor of the account has pieces here, started or not.
  [[nodiscard]] bool has_another_visitor(const Asker& asker) const;

  [[nodiscard]] bool is_overloaded() const { return wait_limit_.is_overloaded(loop_.now()); }

  // Call this when the limits have given it more room.
  void start_pieces_later();

 private:
  struct Piece {
    Asker asker;
    uint64_t query = 0;
    uint64_t cost = 0;
    std::function<void()> start;  // Null once it has its place.
    uint64_t most_at_once = UINT64_MAX;
    Instant started;
    uint64_t weight = 0;
    std::list<const Piece*>::iterator among_started;
  };
  struct Visitor {
    std::string name;
    std::map<uint64_t, std::deque<std::shared_ptr<Piece>>> waiting;  // By query.
    uint64_t waiting_cost = 0;
    uint64_t cost_in_this_turn = 0;
  };
  // The pieces that are with the workers, of one account or of all.
  struct Running {
    uint64_t cost = 0;
    uint64_t weight = 0;

    // Fading sums over the pieces that have ended.
    double ended_cost = 0;
    double ended_cost_times_seconds = 0;
    Instant last_move;

    void add(const Piece& piece);
    void remove(const Piece& piece, Instant now);
    [[nodiscard]] double seconds_for(uint64_t more_cost, uint64_t free_weight, Instant now) const;
  };
  struct Account {
    std::list<Visitor> turns;  // The visitors with waiting pieces.
    uint64_t waiting_cost = 0;
    Running running;
    std::list<const Piece*> started;  // Those pieces, the oldest first.
    uint64_t served_at = 0;           // By `events_`.
  };
  struct Turn {
    Account* account = nullptr;
    std::list<Visitor>::iterator visitor;
    uint64_t query = 0;
  };

  [[nodiscard]] double seconds_to_wait(const Asker& asker, const Limits& limits) const;
  [[nodiscard]] Limits present_limits();
  void leave(const std::shared_ptr<Piece>& piece);
  void start_pieces();
  [[nodiscard]] std::optional<Turn> next_turn(const Limits& limits);
  [[nodiscard]] std::optional<Turn> next_turn_in(Account& account, const Limits& limits) const;
  [[nodiscard]] std::function<void()> give_place(const Turn& turn, const Limits& limits);

  Loop& loop_;
  WaitLimit wait_limit_;
  std::function<Limits()> limits_;
  std::map<std::string, Account> accounts_;  // Those with unfinished pieces.
  uint64_t waiting_cost_ = 0;
  Running running_;
  std::map<uint64_t, uint64_t> running_pieces_;  // By query.
  double earned_room_ = 0;
  uint64_t events_ = 0;
  bool is_start_due_ = false;
};

}  // namespace patchcensus
