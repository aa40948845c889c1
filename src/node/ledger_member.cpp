#include "node/ledger_member.h"

#include <spdlog/spdlog.h>
#include <thread>

#include "ledger/damage_check.h"
#include "ledger/raft_log.h"
#include "node/etcd_command.h"
#include "node/founding.h"
#include "node/membership.h"
#include "node/node_dir.h"

namespace patchcensus {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

// One failure may be a port that was slow to come free. Two are most likely the data's fault.
constexpr int failures_before_rejoining = 2;
constexpr auto long_run = 10s;

// Longer than a start and an election, which are nothing to tell anybody about.
constexpr auto quiet_time = 2s;
constexpr auto quiet_time_of_learner = 10s;

// A learner's etcd can stay alive and never serve. It holds no vote, so it is safe to begin again.
// Each is given twice as long as the last, in case the ledger is just large.
constexpr auto patience_for_a_learner = 20s;

}  // namespace

LedgerMember::LedgerMember(const Config& config, size_t node, Witness& witness,
                           const LedgerAudit& audit, NodeState& state)
    : config_(config),
      node_(node),
      witness_(witness),
      audit_(audit),
      state_(state),
      members_(ledger_members(config)) {}

void LedgerMember::supervise(const std::stop_token& stop) {
  while (!stop.stop_requested()) {
    if (const auto ran = run_etcd(stop); !ran) {
      state_.set_waiting_for(ran.error().message);
      rest(stop, 200ms);
    }
  }
}

Result<> LedgerMember::run_etcd(const std::stop_token& stop) {
  TRY(write_tls_files(config_));
  TRY_ASSIGN(const Command command, choose_command());
  TRY_ASSIGN(Child etcd, Child::start(command));
  state_.set_ledger_pid(etcd.pid());
  const auto start = Clock::now();
  auto last_well = start;
  voting_ = false;
  while (!etcd.ends_within(voting_ ? 200ms : 25ms)) {
    if (stop.stop_requested()) return {};
    const bool has_lost_store = witness_.generation() > generation_;
    if (has_lost_store) spdlog::warn("A newer ledger has taken over the store; stopping this one.");
    if (has_lost_store || audit_.damage_of(member_id_)) {
      etcd.stop();
      state_.set_ledger_pid(0);
      return {};
    }
    if (attend()) last_well = Clock::now();
    if (Clock::now() - last_well < (learning_ ? quiet_time_of_learner : quiet_time)) continue;
    state_.set_waiting_for(why_no_quorum());
    if (others_stand_aside() && holds_every_mark()) {
      etcd.stop();
      return carry_on_alone();
    }
    if (learning_ && Clock::now() - start > patience_for_a_learner * (1 << learners_given_up_)) {
      etcd.stop();
      give_up_on_learner();
      return {};
    }
  }
  state_.set_ledger_pid(0);
  spdlog::warn("etcd ended; starting it again.");
  if (Clock::now() - start > long_run) failures_ = 0;
  if (etcd.was_killed()) return {};
  ++failures_;
  rest(stop, std::min(failures_ * 100ms, 2'000ms));
  return {};
}

void LedgerMember::give_up_on_learner() {
  spdlog::warn("etcd has not caught up with the ledger; joining it afresh.");
  state_.set_ledger_pid(0);
  learners_given_up_ = std::min(learners_given_up_ + 1, 8);
  failures_ = failures_before_rejoining;
}

Result<Command> LedgerMember::choose_command() {
  const auto vouched = vouch_for_disk();
  vouched_ = vouched.has_value();
  learning_ = false;
  if (vouched && failures_ < failures_before_rejoining) return etcd_command(config_, node_);
  if (const auto members = rejoin_as_learner(config_, node_, generation_)) {
    spdlog::warn("{} It rejoins the ledger as a learner.",
                 vouched ? "etcd keeps failing on this node." : vouched.error().message);
    state_.set_waiting_for(still_starting);
    learning_ = true;
    member_id_ = 0;
    return etcd_joining_command(config_, node_, *members);
  }
  if (vouched) return etcd_command(config_, node_);
  if (vouched.error().problem != Problem::damaged) return fail(vouched.error());
  // The note that we stand aside is of use only to a running member. If none runs, this node may
  // not belong to the store's cluster at all, so it writes nothing there.
  if (other_running_member(config_, node_)) TRY(witness_.stand_aside(node_));
  return fail(Problem::unavailable,
              "{} It will not vote before it has caught up, and waits for the other control nodes; "
              "start them, or if their disks are lost too, restore a backup.",
              vouched.error().message);
}

Result<> LedgerMember::vouch_for_disk() {
  const Result<> refreshed = vouched_ ? Result<>() : witness_.refresh();
  Marks marks = witness_.marks();
  generation_ = generation_of(highest(marks));
  if (!refreshed) {
    return fail(Problem::unavailable, "{} needs the store to know that its disk is current. {}",
                config_.name, refreshed.error().message);
  }
  TRY(finish_founding(config_, witness_));
  TRY(check_for_damage());
  const LogPosition end = end_of_raft_log(ledger_dir(config_));
  auto& mark = marks[node_];
  if (!mark && end == LogPosition{}) {
    // A node's first mark comes before its first start, so data without one means a wrong store.
    mark = end;
    TRY(witness_.record(marks));
    // Founding members question each other before they answer, so together they stall for 2 s.
    std::this_thread::sleep_for(node_ * 100ms);
    return {};
  }
  if (!mark) {
    return fail(Problem::not_found,
                "The store knows nothing of {}'s disk; check that it is this cluster's store.",
                config_.name);
  }
  if (generation_of(end) > generation_) {
    // It does not stand aside, as that could let an older disk go on alone and replace this one.
    return fail(Problem::conflict,
                "{}'s disk is from a restore or a repair that the store knows nothing of; check "
                "that the store is not an old copy. If it is meant to be, restore the ledger too.",
                config_.name);
  }
  if (end < *mark || generation_of(end) < generation_) {
    return fail(Problem::damaged,
                "{}'s disk is empty or old: its log ends at entry {} of term {}, short of entry {} "
                "of term {}.",
                config_.name, end.index, end.term, mark->index, mark->term);
  }
  return witness_.step_back_in(node_);
}

Result<> LedgerMember::check_for_damage() const {
  auto damage = audit_.damage_of(member_id_);
  if (!damage) {
    const auto checked = check_member_files(ledger_dir(config_));
    if (checked) return {};
    damage = checked.error().message;
  }
  return fail(Problem::damaged, "{}'s ledger is damaged: {}.", config_.name, *damage);
}

bool LedgerMember::attend() {
  const auto status = members_[node_].status();
  if (!status || !status->has_leader) return false;
  member_id_ = status->id;
  if (!voting_ && !take_our_place(*status)) return false;
  voting_ = true;
  if (learners_given_up_ > 0) learners_given_up_ = failures_ = 0;
  learning_ = false;
  state_.set_waiting_for("");
  return true;
}

Result<> LedgerMember::take_our_place(const MemberStatus& status) {
  if (status.learner) {
    // The leader agrees once we have caught up, and we see that at the next look.
    for (size_t other = 0; other < members_.size(); ++other) {
      if (other != node_ && members_[other].promote(status.id)) break;
    }
    return fail(Problem::unavailable, "It is still a learner.");
  }
  const std::string url = peer_url(config_.control[node_]);
  TRY_ASSIGN(const std::vector<Member> members, members_[node_].members());
  for (const Member& member : members) {
    if (member.id == status.id && member.peer_url != url) TRY(members_[node_].move(member.id, url));
  }
  return {};
}

std::string LedgerMember::why_no_quorum() const {
  std::string sentence = fmt::format(
      "{} waits for a quorum of the ledger; start the control nodes that are down.", config_.name);
  for (size_t other = 0; other < members_.size(); ++other) {
    if (other == node_ || !witness_.stands_aside(other)) continue;
    sentence += fmt::format(" {} cannot vote, for its disk is empty, old or damaged.",
                            config_.control[other].name);
  }
  if (others_stand_aside() && !holds_every_mark()) {
    sentence += " No disk holds all that was acknowledged; bring one back, or restore a backup.";
  }
  return sentence;
}

bool LedgerMember::others_stand_aside() const {
  for (size_t other = 0; other < members_.size(); ++other) {
    if (other != node_ && !witness_.stands_aside(other)) return false;
  }
  return members_.size() > 1;
}

bool LedgerMember::holds_every_mark() const {
  return end_of_raft_log(ledger_dir(config_)) >= highest(witness_.marks());
}

Result<> LedgerMember::carry_on_alone() {
  state_.set_ledger_pid(0);
  const auto check_still_alone = [this]() -> Result<> {
    TRY(witness_.refresh());
    if (others_stand_aside() && holds_every_mark()) return {};
    return fail(Problem::unavailable, "{}", why_no_quorum());
  };
  TRY(check_still_alone());
  if (!check_for_damage()) return {};
  spdlog::warn("Every other control node has lost its disk. The ledger goes on from this one.");
  vouched_ = false;  // If this fails, only the store can tell how far it got.
  return refound_from_disk(config_, node_, witness_, check_still_alone);
}

}  // namespace patchcensus
