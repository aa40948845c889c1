// Keeps a control node's etcd member running, but never on a disk that has forgotten something
// or is damaged.
//
//     an older release runs, and ours has no quorum        wait, and say how to upgrade
//     the files are sound, and the log reaches its mark    carry on, with or without a quorum
//     otherwise, or the store cannot say                   rejoin through a quorum of the others
//     ... and the others have no quorum                    stand aside, wait, and say what for
//     the disk is of a founding that the store lacks       rejoin if that can be, or else wait
//     all others stand aside, and we hold every mark       become the ledger; they rejoin
//     ... also if the disk is another node's               likewise
//     another node has said that it is doing so            stand aside, even with a good disk
//     we said so ourselves, and were cut off               finish that, or else take it back
//     we carry on, and the others have no quorum           first skip terms, in case we forgot some
//     the store has missed too many terms                  skip once it takes a note, or else wait
//     an election comes before we have read the store      stop, and rejoin if that can be
//     our port is taken, or etcd cannot run even empty     wait, and keep the disk
//     etcd fails on our data, or does not join a quorum    restart it, and then rejoin
//     every node runs or stands aside, and no quorum forms make way for one to go on alone
//     a node is down, and our log holds forgotten entries  likewise, if a majority is left
//     a newer ledger has taken over the store              stop, as the disk is now old
//
// ledger/witness.h explains the marks. ledger/damage_check.h checks the files before each start,
// and ledger_audit.h while etcd runs.
//
// A new cluster is the first case, with empty logs and no marks. A used one never is.
#pragma once

#include <stop_token>
#include <vector>

#include "ledger/witness.h"
#include "node/config.h"
#include "node/ledger_audit.h"
#include "node/node_state.h"
#include "node/process.h"
#include "node/term_skipper.h"

namespace patchcensus {

class LedgerMember {
 public:
  LedgerMember(const Config& config, size_t node, const ClusterStore& store, Witness& witness,
               const LedgerAudit& audit, NodeState& state);

  // Returns once a stop is asked for and etcd has ended.
  void supervise(const std::stop_token& stop);

 private:
  enum class Ending : uint8_t { by_itself, by_us, to_go_on_alone };

  Result<> run_etcd(const std::stop_token& stop);
  Ending watch(Child& etcd, const std::stop_token& stop);
  [[nodiscard]] bool is_mute(std::chrono::steady_clock::time_point& last_answer);
  [[nodiscard]] bool gives_up_on_etcd(std::chrono::nanoseconds ran_for);
  Result<> note_failure(const std::stop_token& stop);
  Result<Command> choose_command();
  [[nodiscard]] bool may_belong_to_the_stores_ledger() const;
  Result<> vouch_for_disk();
  Result<> step_back_in();
  [[nodiscard]] bool holds_forgotten_terms() const;
  [[nodiscard]] bool is_stuck_behind() const;
  [[nodiscard]] bool passes_for_current() const;
  [[nodiscard]] bool is_overtaken() const;
  Result<> claim_node(LogPosition end);
  [[nodiscard]] Result<> check_for_damage() const;
  [[nodiscard]] Result<> check_disk_is_ours() const;
  [[nodiscard]] Result<> check_nobody_goes_alone() const;

  // Returns whether our member has a vote and a leader.
  bool attend(const Result<MemberStatus>& status);
  Result<> take_our_place(const MemberStatus& status);
  [[nodiscard]] std::string why_no_quorum() const;

  [[nodiscard]] bool others_stand_aside() const;
  [[nodiscard]] bool speaks_for_a_majority() const;
  [[nodiscard]] bool is_left_alone() const;
  [[nodiscard]] bool holds_every_mark() const;
  [[nodiscard]] bool may_go_on_alone() const;
  Result<> carry_on_alone();
  [[nodiscard]] bool has_anothers_whole_disk() const;
  Result<> carry_on_from_anothers_disk(const std::stop_token& stop);

  // Finds out, while we have no vote, what we are waiting for.
  void look_around(const std::stop_token& stop, bool has_failed = false);
  [[nodiscard]] bool others_have_quorum(const std::stop_token& stop) const;
  [[nodiscard]] bool must_make_way() const;
  Result<> make_way(const std::stop_token& stop);

  const Config& config_;
  const size_t node_;
  Witness& witness_;
  const LedgerAudit& audit_;
  NodeState& state_;
  const std::vector<EtcdGateway> members_;
  TermSkipper skipper_;

  uint64_t generation_ = 0;          // Of the ledger that etcd was last started for.
  uint64_t member_id_ = 0;           // Of the data on the disk, once etcd has told it.
  bool vouched_ = false;             // For the disk, since this process began.
  bool learning_ = false;            // From a rejoin until the vote.
  bool was_learner_ = false;         // Until an entry has followed its promotion.
  bool voting_ = false;              // At some time since etcd last started.
  bool may_have_forgotten_ = false;  // Until etcd first starts on a disk that was vouched for.
  int failures_ = 0;  // Times in a row that etcd has ended by itself, on data that may be to blame.
  std::chrono::steady_clock::time_point last_look_;
  std::chrono::steady_clock::time_point next_try_alone_;

  // Since the last vote.
  std::optional<LogPosition> end_when_left_out_;  // Of the log, in the last run of etcd.
  int times_given_up_ = 0;
  int times_made_way_ = 0;
  int times_mute_ = 0;
  Duration left_out_for_{};    // Of a quorum that the others have.
  Duration deadlocked_for_{};  // No node is missing, and still there is no quorum.
};

}  // namespace patchcensus
