// Moves this node's member to later terms, by the rules of ledger/known_terms.h.
#pragma once

#include <chrono>
#include <functional>
#include <optional>

#include "ledger/witness.h"
#include "node/config.h"
#include "store/cluster_store.h"

namespace patchcensus {

class TermSkipper {
 public:
  TermSkipper(const Config& config, Witness& witness, const ClusterStore& store)
      : config_(config), witness_(witness), store_(store) {}

  // Before each start of etcd on the data that it has. It fails while the member must not run.
  // `may_have_forgotten` says that the disk may be old, and that no quorum is there to know better.
  [[nodiscard]] Result<> prepare_start(const std::function<bool()>& may_have_forgotten);

  // In place of that, if etcd starts without data.
  void note_rejoin() { joined_in_.reset(); }

  // Called often while etcd runs. It may wait for the store.
  [[nodiscard]] bool must_stop(const Result<MemberStatus>& status);

 private:
  using Clock = std::chrono::steady_clock;

  void follow(const Result<MemberStatus>& status);
  [[nodiscard]] bool has_seen_an_election();
  [[nodiscard]] Clock::duration patience() const;
  [[nodiscard]] bool is_at_ceiling() const;
  [[nodiscard]] bool is_unmarkable() const;
  [[nodiscard]] Result<> note_skip();

  const Config& config_;
  Witness& witness_;
  const ClusterStore& store_;

  uint64_t term_ = 0;       // In which the member's log ends, as far as we have seen.
  uint64_t jumped_to_ = 0;  // By another node's skip, whose note we may be unable to read.
  std::optional<uint64_t> joined_in_;  // The term in which the member got its vote.
  uint64_t applied_index_ = 0;
  Clock::time_point term_seen_;
  Clock::time_point last_markable_;
  Clock::time_point next_note_;
  Clock::time_point last_skip_;
  int skips_in_a_row_ = 0;
  std::optional<uint64_t> skip_to_;  // At the next start.
};

}  // namespace patchcensus
