// A control node's copy of the ledger's "live/" records, kept current by asking what changed.
//
// etcd can send the keys written since a revision, but not those removed. So whoever removes a
// live key also notes it in one of a few slots, which the next poll sees as a write. Should a note
// be overwritten unseen, the copy has more keys than etcd counts, and starts afresh.
//
// etcd reads every key of a range to find those that changed, and there may be thousands of maps.
// So a *short* poll leaves out the maps and the trash. Whoever writes one of those also writes one
// key that a short poll reads, and a node that sees it change polls everything.
//
// The node's own writes enter at once, ahead of the polls, so that a job starts the moment that it
// is committed. A poll that left before such a write does not undo it.
#pragma once

#include <map>
#include <string>

#include "ledger/key_value.h"
#include "ledger/live_records.h"

namespace patchcensus {

// The only way to remove a live key.
void remove_live(Transaction& transaction, const std::string& key);

// Removes it, if it is still at that revision.
[[nodiscard]] Transaction removal_of(const std::string& key, Revision revision);

// Nothing if it writes no map and nothing in the trash. Whatever does must be sent in this form.
[[nodiscard]] std::optional<Transaction> with_note_of_names(const Transaction& transaction);

class Mirror {
 public:
  [[nodiscard]] const LiveRecords& records() const { return records_; }

  // The records show every change up to this one.
  [[nodiscard]] Revision revision() const { return revision_; }

  // Requires: one poll at a time, with this as its only read.
  [[nodiscard]] Read next_poll() const;

  // What may be read in its place. Empty if a short poll would gain little, or be in vain.
  [[nodiscard]] std::vector<Read> short_poll() const;

  // For the answer to either.
  // True if the records are now the ledger's at the answer's revision, apart from later writes of
  // this node. If false, poll again.
  [[nodiscard]] bool take_poll(const Answer& answer);

  // Whether any read's answer shows that nothing has been written since the last poll.
  [[nodiscard]] bool is_current_at(const Answer& answer) const {
    return !start_afresh_ && !answer.was_overtaken && answer.revision == revision_ &&
           answer.generation == records_.generation;
  }
  [[nodiscard]] bool is_known_to_lag() const { return start_afresh_ || !own_writes_.empty(); }
  [[nodiscard]] size_t key_count() const { return polled_.size(); }

  void take_own_write(const Transaction& transaction, const Answer& answer);

 private:
  [[nodiscard]] bool take_short_poll(const Answer& answer);
  void take_changes(const std::vector<Entry>& changed, Revision revision);
  void forget(const std::string& key, Revision as_of);
  void forget_all_but(const std::vector<Entry>& entries, Revision as_of);
  [[nodiscard]] bool written_here_after(const std::string& key, Revision revision) const;

  LiveRecords records_;
  std::map<std::string, Revision> polled_;      // Each key that the polls have shown.
  std::map<std::string, Revision> own_writes_;  // Puts and removals that no poll has reached.
  Revision revision_ = absent;
  bool start_afresh_ = true;
  size_t polled_names_ = 0;  // Of `polled_`, as of the last whole poll.
  uint32_t short_polls_left_ = 0;
};

}  // namespace patchcensus
