// Holds back an answer until the store's marks (ledger/witness.h) cover what it shows.
//
// Until then, two old disks or a take-over could undo the change. Most of what a read shows may go
// back like that, since nobody was told that it is final. But the end of a job is final once it has
// been seen, and so is the map that it made: its user may then delete the source.
//
// A node that cannot reach the store cannot tell how far the marks have come. So those that can say
// it in the ledger, once a second at most.
#pragma once

#include <map>

#include "control/context.h"

namespace patchcensus {

class MarkedChanges {
 public:
  explicit MarkedChanges(Context& context) : context_(context) {}

  // `revision` is from an answer that the ledger has given this node. Problem::unavailable after a
  // few seconds without marks, or unless it `waits_for_room`, as soon as the store turns out full.
  void wait_for(Revision revision, Reply<> reply, bool waits_for_room = true);

  [[nodiscard]] Revision marked() const;

  // At the last try, the store was the live one but took no mark.
  [[nodiscard]] bool is_store_full() const {
    return !trouble_.empty() && context_.proof().doubt().empty();
  }

  void on_poll();

 private:
  struct Waiter {
    Revision revision = absent;
    Reply<> reply;
    bool waits_for_room = true;
  };

  void mark();
  void answer_covered();
  void give_up_on(uint64_t ticket);
  [[nodiscard]] Error refusal() const;
  void publish();

  Context& context_;
  std::map<uint64_t, Waiter> waiters_;  // By ticket.
  uint64_t tickets_ = 0;
  bool is_marking_ = false;
  std::string trouble_;         // Of the last try at marking, if that failed.
  Revision given_up_ = absent;  // Since then, nobody need wait again for a revision up to this.

  Revision published_at_ = absent;  // The revision of the ledger's record.
  Instant published_seen_;
  Revision polled_ = absent;
  Revision last_news_ = absent;  // No later change need be published.
  Instant all_was_published_;
};

}  // namespace patchcensus
