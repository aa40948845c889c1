// The store's memory of how far each control node's log once reached.
//
// Raft is safe only while no voter forgets, and a disk cannot tell that it is an old copy of
// itself. The store can: it is durable, and does not go back when a node's disk does. A node whose
// log ends before its *mark* has forgotten something, and must not vote.
//
// The marks are the names of objects, so one listing reads them all, and marks only rise,
// so they can be written by anybody in any order:
//
//     ledger/<cluster>/held_4.210_4.210_3.198    term.index for each node, or x for none yet
//     ledger/<cluster>/aside_2_3.198             node 2 found its log short of that mark
//     ledger/<cluster>/behind_2_3.198            ... or its log is whole, but has missed a skip
//     ledger/<cluster>/whole_2_3.198             ... or it has another's disk, with every mark
//     ledger/<cluster>/alone_1_0_5f3a9c0e        node 1 may be ending generation 0, to go on alone
//     ledger/<cluster>/claim_2_1799000000000417  the latest process that votes as node 2
//     ledger/<cluster>/skip_454                  some node may have moved to term 454
//     ledger/<cluster>/release_0.3.0-45          nodes of this release were the last to run
//
// The marks also say which ledger owns the store. A ledger that is founded anew from one disk or a
// backup skips to the next *generation* of terms, and only members of the newest may run.
#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "base/loop.h"
#include "ledger/etcd_gateway.h"
#include "ledger/known_terms.h"
#include "store/store.h"

namespace patchcensus {

using Marks = std::vector<std::optional<LogPosition>>;  // One for each control node.

[[nodiscard]] inline uint64_t generation_of(LogPosition position) {
  return position.term / terms_per_generation;
}

// May be used from many threads. The methods that return a Result wait for the store.
class Witness {
 public:
  Witness(std::shared_ptr<Store> store, const std::string& cluster_id, size_t nodes,
          const std::string& release = "");

  [[nodiscard]] Result<> refresh();

  // Refreshes, and says whether that very listing had marks as high as those of the name.
  [[nodiscard]] Result<bool> lists(const std::string& name);

  [[nodiscard]] bool is_in_a_bucket() const { return store_->is_remote(); }
  [[nodiscard]] bool has_been_read() const { return !marks().empty(); }

  // The highest that we have read or recorded. Empty until a refresh has succeeded.
  [[nodiscard]] Marks marks() const;

  // Claims and notes of a release follow a mark, and this store shows only those. A copy that was
  // listed first and read later is such a one, as the marks keep changing their names.
  [[nodiscard]] bool has_lost_its_marks() const;

  // False if the marks are of a cluster of another size, so that each node has only the highest.
  [[nodiscard]] bool knows_each_node() const;

  // What the last listing still showed of a ledger that has lost the store.
  [[nodiscard]] Marks marks_left_by(uint64_t generation) const;

  // Of the ledger that owns the store, as far as marks() shows.
  [[nodiscard]] uint64_t generation() const;

  [[nodiscard]] Result<> record(const Marks& marks);

  // A node that stands aside will not vote again before its mark has risen, or before it has
  // stepped back in, which also refreshes.
  [[nodiscard]] Result<> stand_aside(size_t node);
  [[nodiscard]] Result<> step_back_in(size_t node);
  [[nodiscard]] bool stands_aside(size_t node) const;

  // A node whose disk is sound, but has had nothing since the latest skip, says so as it stands
  // aside. All that the others have shown since then had to be marked first, so it can vouch for
  // any disk that holds every mark, as its vote would. Of five nodes, a current one may join it.
  [[nodiscard]] Result<> stand_behind(size_t node);
  [[nodiscard]] bool stands_behind(size_t node) const;

  // A node that stands aside on another's disk first says whether that is sound and holds every
  // mark. Only the advice to the operator depends on it.
  [[nodiscard]] Result<> note_whole_disk(size_t node, bool is_whole);
  [[nodiscard]] bool has_whole_disk(size_t node) const;

  // A node says that it goes on alone, and only then looks whether the others still stand aside. A
  // node steps back in, and only then looks for that note. So one of the two sees the other.
  // `attempt` is a random word. The note holds until it is withdrawn, or its generation ends.
  [[nodiscard]] Result<> announce_going_alone(size_t node, const std::string& attempt);

  // Without `attempt`, these two mean the notes of all attempts.
  [[nodiscard]] bool is_going_alone(size_t node, const std::string& attempt = "") const;
  [[nodiscard]] Result<> withdraw_going_alone(size_t node, const std::string& attempt = "");

  // A disk can be cloned, and then two machines have one vote. So a process claims its node before
  // it votes, and what an earlier one says no longer counts. A claim is a number that only rises.
  // After an error this process has none. Requires: it has none yet.
  [[nodiscard]] Result<> claim(size_t node);
  void drop_claim();
  [[nodiscard]] uint64_t own_claim() const;  // Zero for none, which nothing supersedes.
  [[nodiscard]] bool is_superseded(size_t node, uint64_t claim) const;
  [[nodiscard]] bool has_lost_claim() const;

  // Says that this release has had a quorum here. Each release removes the notes of all others.
  [[nodiscard]] Result<> note_release();
  [[nodiscard]] bool has_note_of_release() const;
  [[nodiscard]] std::vector<std::string> noted_releases() const;

  // An object that means nothing, so that any running node removes it.
  [[nodiscard]] Result<> leave_bait(const std::string& word);
  [[nodiscard]] bool has_bait(const std::string& word) const;

  // A term to which a node skips may never show in a mark, so the node notes it first.
  [[nodiscard]] Result<> note_skip(uint64_t term);
  [[nodiscard]] KnownTerms known_terms() const;

  // Whether the marks have since moved on by a skip, so that it may hold forgotten entries.
  [[nodiscard]] bool is_before_a_skip(LogPosition position) const;

  // Leaves out the positions in terms that must not be marked. See known_terms.h.
  [[nodiscard]] Marks markable(Marks positions) const;

  // Refreshes, and removes the objects that said nothing new at the last call already. The delay
  // keeps a listing by another node from missing both an object and its successor.
  // What it cannot remove within `budget` waits for the next call. Requires: one caller.
  // The draft of a put may be waiting for a slow disk, so it is left alone for `drafts_last`.
  [[nodiscard]] Result<> tidy(Duration budget = std::chrono::hours(1),
                              Duration drafts_last = std::chrono::minutes(15));

 private:
  Result<Marks> read_marks();
  Result<> put(const std::string& name);
  Result<> withdraw(std::vector<std::string> notes);
  Result<> remove_outdated(Duration budget);
  [[nodiscard]] std::string aside_name(size_t node) const;
  [[nodiscard]] std::string behind_name(size_t node) const;
  [[nodiscard]] std::string whole_name(size_t node) const;
  [[nodiscard]] std::string alone_prefix(size_t node) const;
  [[nodiscard]] std::vector<std::string> outdated_names() const;
  void spare_young_drafts(Duration drafts_last);

  const std::shared_ptr<Store> store_;
  const std::string folder_;
  const std::string release_name_;  // Empty if no release was given.

  mutable std::mutex mutex_;
  Marks marks_;
  std::vector<uint64_t> claims_;  // The highest of each node that we have read or made.
  size_t own_node_ = 0;
  uint64_t own_claim_ = 0;
  uint64_t highest_skip_ = 0;
  bool refreshed_ = false;
  uint64_t listings_begun_ = 0;
  uint64_t listing_of_names_ = 0;   // A listing that began earlier may end later.
  std::vector<std::string> names_;  // In the last listing, or put since.

  std::vector<std::string> to_remove_;
  std::map<std::string, std::chrono::steady_clock::time_point> drafts_seen_;  // First, by name.
};

[[nodiscard]] LogPosition highest(const Marks& marks);
[[nodiscard]] std::string name_of(const Marks& marks);

}  // namespace patchcensus
