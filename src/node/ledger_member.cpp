#include "node/ledger_member.h"

#include <spdlog/spdlog.h>
#include <thread>

#include "ledger/damage_check.h"
#include "ledger/raft_log.h"
#include "node/credentials.h"
#include "node/etcd_command.h"
#include "node/founding.h"
#include "node/membership.h"
#include "node/node_dir.h"
#include "node/release.h"
#include "store/files.h"

namespace patchcensus {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

// Of those that neither a port nor the machine explains. Their cause may have just passed, once.
constexpr int failures_before_rejoining = 2;
constexpr auto long_run = 10s;

// Longer than a start and an election, which are nothing to tell anybody about.
constexpr auto quiet_time = 2s;
constexpr auto quiet_time_of_learner = 10s;

// A learner's etcd can stay alive and never serve. It holds no vote, so it is safe to begin again.
// Each is given twice as long as the last, in case the ledger is just large.
constexpr auto patience_for_a_learner = 20s;

// So can a voter's. It is restarted, with the same doubling, and in the end it rejoins.
constexpr auto patience_when_left_out = 20s;
constexpr int restarts_before_rejoining = 3;

// Each node waits a little longer than the one before, so that one is left to go on alone.
constexpr auto patience_in_a_deadlock = 10s;
constexpr auto more_for_each_node = 3s;
constexpr auto time_to_make_way = 20s;

// An older release that is missed is kept out all the same, so a frozen node need not hold up a
// start.
constexpr auto time_for_a_first_look = 250ms;

constexpr auto look_around_every = 1s;
constexpr auto pause_after_failing_alone = 5s;

std::chrono::seconds doubled(std::chrono::seconds time, int times) {
  return time * (1 << std::min(times, 8));
}

// It holds a generation, and the node that last voted with this data. A founding makes it void.
std::filesystem::path owner_file(const Config& config) {
  return ledger_dir(config) / "owner";
}

std::string owner_text(uint64_t generation, const std::string& name) {
  return fmt::format("{} {}\n", generation, name);
}

}  // namespace

LedgerMember::LedgerMember(const Config& config, size_t node, const ClusterStore& store,
                           Witness& witness, const LedgerAudit& audit, NodeState& state)
    : config_(config),
      node_(node),
      witness_(witness),
      audit_(audit),
      state_(state),
      members_(ledger_members(config)),
      skipper_(config, witness, store) {}

void LedgerMember::supervise(const std::stop_token& stop) {
  while (!stop.stop_requested()) {
    if (const auto ran = must_make_way() ? make_way(stop) : run_etcd(stop); !ran) {
      state_.set_waiting_for(ran.error().message);
      rest(stop, 200ms);
    }
  }
}

Result<> LedgerMember::run_etcd(const std::stop_token& stop) {
  TRY(write_tls_files(config_));
  TRY(check_no_twin_runs(config_, node_));
  TRY(check_ports_are_free(config_, node_));
  if (!vouched_) {
    auto upgraded = check_no_older_release_runs(config_, time_for_a_first_look);
    if (!upgraded && !others_have_quorum(stop)) return upgraded;
  }
  may_have_forgotten_ = may_have_forgotten_ || !vouched_;
  const auto command = choose_command();
  if (!command) {
    // After any other error we have not stood aside, or have not read the store.
    if (command.error().problem != Problem::damaged || !may_go_on_alone())
      return fail(command.error());
    return has_anothers_whole_disk() && witness_.stands_aside(node_)
               ? carry_on_from_anothers_disk(stop)
               : fail(command.error());
  }
  // A quorum of the others knows all that we may have forgotten, and we would unseat its leader.
  const auto needs_skip = [&] { return may_have_forgotten_ && !others_have_quorum(stop); };
  if (!learning_) TRY(skipper_.prepare_start(needs_skip));
  may_have_forgotten_ = false;
  TRY_ASSIGN(Child etcd, Child::start(*command));
  state_.set_ledger_pid(etcd.pid());
  const auto start = Clock::now();
  const Ending ending = watch(etcd, stop);
  if (is_overtaken()) spdlog::warn("A newer ledger has taken over the store; stopping this one.");
  etcd.stop();
  if (stop.stop_requested()) return {};
  state_.set_ledger_pid(0);
  if (ending == Ending::to_go_on_alone) return carry_on_alone();
  if (ending == Ending::by_us) return {};
  spdlog::warn("etcd ended; starting it again.");
  if (Clock::now() - start > long_run) failures_ = 0;
  return etcd.was_killed() ? Result<>() : note_failure(stop);
}

// Another thread reads the store, so ask this after any verdict that rests on its notes.
bool LedgerMember::is_overtaken() const {
  return witness_.has_been_read() && witness_.generation() != generation_;
}

LedgerMember::Ending LedgerMember::watch(Child& etcd, const std::stop_token& stop) {
  const auto start = Clock::now();
  auto last_well = start;
  auto last_answer = start;
  voting_ = false;
  end_when_left_out_.reset();
  left_out_for_ = {};
  while (!etcd.ends_within(voting_ ? 200ms : 25ms)) {
    if (stop.stop_requested() || audit_.damage_of(member_id_)) return Ending::by_us;
    if (is_overtaken() || witness_.has_lost_claim()) return Ending::by_us;
    const auto status = members_[node_].status();
    if (!learning_ && skipper_.must_stop(status)) return Ending::by_us;
    if (attend(status)) last_well = last_answer = Clock::now();
    if (Clock::now() - last_well < (learning_ ? quiet_time_of_learner : quiet_time)) continue;
    const auto upgraded = !witness_.has_been_read() || witness_.has_note_of_release() || voting_
                              ? Result<>()
                              : check_no_older_release_runs(config_, EtcdGateway::usual_timeout);
    state_.set_waiting_for(upgraded ? why_no_quorum() : upgraded.error().message);
    if (!end_when_left_out_ && !learning_)
      end_when_left_out_ = end_of_raft_log(ledger_dir(config_));
    // It would acknowledge entries that it does not take.
    if (status && !learning_ && witness_.is_before_a_skip(status->applied) &&
        passes_for_current() && !is_overtaken()) {
      spdlog::warn("etcd holds entries that the ledger has done without; joining it afresh.");
      failures_ = failures_before_rejoining;
      return Ending::by_us;
    }
    if (may_go_on_alone()) return Ending::to_go_on_alone;
    look_around(stop);
    if (is_mute(last_answer)) return Ending::by_us;
    if (must_make_way() || gives_up_on_etcd(Clock::now() - start)) return Ending::by_us;
  }
  return Ending::by_itself;
}

// Where the others have a quorum, gives_up_on_etcd() sees to it. Without one, it is only restarted.
bool LedgerMember::is_mute(Clock::time_point& last_answer) {
  if (Clock::now() - last_answer < doubled(patience_when_left_out, times_mute_)) return false;
  last_answer = Clock::now();
  if (learning_ || left_out_for_ > Duration{} || members_[node_].is_running()) return false;
  ++times_mute_;
  spdlog::warn("etcd does not answer; restarting it.");
  return true;
}

bool LedgerMember::gives_up_on_etcd(std::chrono::nanoseconds ran_for) {
  if (learning_ ? ran_for < doubled(patience_for_a_learner, times_given_up_)
                : left_out_for_ < doubled(patience_when_left_out, times_given_up_)) {
    return false;
  }
  ++times_given_up_;
  if (learning_ || times_given_up_ >= restarts_before_rejoining || holds_forgotten_terms()) {
    spdlog::warn("etcd has not caught up with the ledger; joining it afresh.");
    failures_ = failures_before_rejoining;
  } else {
    spdlog::warn(
        "The other control nodes have a quorum, but etcd does not join it; restarting it.");
  }
  return true;
}

Result<> LedgerMember::note_failure(const std::stop_token& stop) {
  TRY(check_ports_are_free(config_, node_));
  if (failures_ >= failures_before_rejoining || etcd_runs_without_data(config_, node_, stop)) {
    ++failures_;
  } else {
    state_.set_waiting_for(fmt::format(
        "etcd cannot run on {}, even without data; see that node's log.", config_.name));
  }
  look_around(stop, /*has_failed=*/true);
  rest(stop, std::min((failures_ + 1) * 100ms, 2'000ms));
  return {};
}

// The time adds up until the next vote, as on a busy machine a look may fail now and then.
void LedgerMember::look_around(const std::stop_token& stop, bool has_failed) {
  const Duration since = std::chrono::duration_cast<Duration>(Clock::now() - last_look_);
  if (since < look_around_every) return;
  last_look_ = Clock::now();
  const Duration step = std::min<Duration>(since, 3 * look_around_every);
  if (others_have_quorum(stop)) {
    left_out_for_ += step;
    deadlocked_for_ = {};
    return;
  }
  bool some_node_is_unfit = has_failed;
  bool some_node_is_missing = false;
  size_t running = 1;
  size_t behind = 0;
  for (size_t other = 0; other < members_.size(); ++other) {
    if (other == node_) continue;
    if (witness_.stands_aside(other)) {
      some_node_is_unfit = true;
      behind += witness_.stands_behind(other) ? 1 : 0;
    } else if (stop.stop_requested() || !members_[other].is_running()) {
      some_node_is_missing = true;
    } else {
      ++running;
    }
  }
  // We wait for a node that is missing, unless a forgotten log keeps a majority from working.
  if (some_node_is_missing ? 2 * (running + behind) > members_.size() && running > 1 &&
                                 (behind > 0 || is_stuck_behind())
                           : some_node_is_unfit && members_.size() > 1)
    deadlocked_for_ += step;
}

bool LedgerMember::others_have_quorum(const std::stop_token& stop) const {
  for (size_t other = 0; other < members_.size() && !stop.stop_requested(); ++other) {
    if (other != node_ && members_[other].reach_quorum()) return true;
  }
  return false;
}

bool LedgerMember::must_make_way() const {
  return deadlocked_for_ > patience_in_a_deadlock + static_cast<int>(node_) * more_for_each_node;
}

// We cannot tell whose vote is missing: a member without a quorum does not say whether it is a
// learner, or has been removed. But any disk that holds every mark can go on alone.
Result<> LedgerMember::make_way(const std::stop_token& stop) {
  spdlog::warn(
      "The control nodes that are left form no quorum. This one stands aside for a while.");
  const auto until = Clock::now() + doubled(time_to_make_way, times_made_way_++);
  deadlocked_for_ = {};
  bool is_behind = is_stuck_behind();
  for (size_t other = 0; other < members_.size() && failures_ == 0; ++other)
    is_behind |= witness_.stands_behind(other);
  vouched_ = false;  // So that we look at the store before we step back in.
  while (!stop.stop_requested() && Clock::now() < until && witness_.generation() == generation_ &&
         !others_have_quorum(stop)) {
    TRY(is_behind ? witness_.stand_behind(node_) : witness_.stand_aside(node_));
    state_.set_waiting_for(why_no_quorum());
    if (may_go_on_alone()) {
      TRY(witness_.refresh());
      TRY(witness_.step_back_in(node_));
      return carry_on_alone();
    }
    rest(stop, 200ms);
  }
  return {};
}

Result<Command> LedgerMember::choose_command() {
  const auto vouched = vouch_for_disk();
  vouched_ = vouched.has_value();
  learning_ = false;
  if (vouched && failures_ < failures_before_rejoining) return etcd_command(config_, node_);
  const auto members = rejoin_as_learner(config_, node_, generation_);
  // We must not stand aside in the name of a twin that votes.
  if (!members && members.error().problem == Problem::denied) return fail(members.error());
  if (members) {
    spdlog::warn("{} It rejoins the ledger as a learner.",
                 vouched ? "etcd keeps failing on this node." : vouched.error().message);
    state_.set_waiting_for(still_starting);
    witness_.drop_claim();
    skipper_.note_rejoin();
    // A node may rejoin while the store is away, and must not wait for it then.
    if (vouched || vouched.error().problem != Problem::unavailable)
      std::ignore = witness_.claim(node_);
    learning_ = true;
    deadlocked_for_ = {};
    member_id_ = 0;
    return etcd_joining_command(config_, node_, *members);
  }
  if (vouched && members.error().problem == Problem::not_found && is_stuck_behind()) {
    deadlocked_for_ = Duration::max();  // The others had a quorum only as we passed for current.
    return fail(Problem::unavailable, "{}", why_no_quorum());
  }
  if (vouched) return etcd_command(config_, node_);
  if (vouched.error().problem != Problem::damaged) return fail(vouched.error());
  if (may_belong_to_the_stores_ledger()) {
    std::ignore = witness_.note_whole_disk(node_, has_anothers_whole_disk());
    TRY(witness_.stand_aside(node_));
  }
  return fail(Problem::damaged,
              "{} It will not vote before it has caught up, and waits for the other control nodes; "
              "start them, or if their disks are lost too, restore a backup.",
              vouched.error().message);
}

// The note that we stand aside is of use only to a running member of the store's ledger. Without
// one, this node may be a former ledger's, and would speak for its namesake in the new one.
bool LedgerMember::may_belong_to_the_stores_ledger() const {
  for (size_t other = 0; other < members_.size(); ++other) {
    if (other == node_ || !members_[other].is_running()) continue;
    // A member that has had no quorum since its start answers nothing.
    const auto status = members_[other].status();
    if (!status || generation_of(status->applied) == generation_) return true;
  }
  return false;
}

Result<> LedgerMember::vouch_for_disk() {
  const Result<> refreshed = vouched_ ? Result<>() : witness_.refresh();
  // Without the store, we may join only the ledger that our disk is of.
  generation_ = witness_.has_been_read() ? witness_.generation()
                                         : generation_of(end_of_raft_log(ledger_dir(config_)));
  if (!refreshed) {
    return fail(Problem::unavailable, "{} needs the store to know that its disk is current. {}",
                config_.name, refreshed.error().message);
  }
  if (witness_.has_lost_claim()) {
    return fail(
        Problem::conflict,
        "{} has been started on another machine, with a copy of this disk; stop one of the two.",
        config_.name);
  }
  TRY(finish_founding(config_, witness_));
  TRY(resume_going_alone(config_, node_, witness_));
  Marks marks = witness_.marks();
  generation_ = generation_of(highest(marks));
  TRY(check_disk_is_ours());
  TRY(check_for_damage());
  const LogPosition end = end_of_raft_log(ledger_dir(config_));
  if (witness_.has_lost_its_marks()) {
    return fail(Problem::not_found,
                "The store has had a ledger but lacks its marks, as a backup of a running store "
                "may; bring back the real store, or restore the ledger too.");
  }
  auto& mark = marks[node_];
  if (!mark && end == LogPosition{}) {
    // A node's first mark comes before its first start, so data without one means a wrong store.
    mark = end;
    TRY(witness_.record(marks));
    std::ignore = witness_.claim(node_);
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
  TRY(claim_node(end));
  return step_back_in();
}

Result<> LedgerMember::step_back_in() {
  // Before as well, or our note would come and go, and the other might never see it.
  TRY(check_nobody_goes_alone());
  TRY(witness_.step_back_in(node_));
  return check_nobody_goes_alone();
}

// A member may have committed entries which the others have forgotten. etcd then follows their
// leader but takes nothing from it, and no restart helps. One that is only cut off or slow must
// keep its vote, so we want a sign: it passes for current although it lacks the leader's term, or
// the others hear it and its log does not grow.
bool LedgerMember::holds_forgotten_terms() const {
  return passes_for_current() || (is_stuck_behind() && is_heard_by_others(config_, node_));
}

bool LedgerMember::passes_for_current() const {
  return members_[node_].reach_quorum() &&
         witness_.is_before_a_skip(end_of_raft_log(ledger_dir(config_)));
}

bool LedgerMember::is_stuck_behind() const {
  return !learning_ && end_when_left_out_ && witness_.is_before_a_skip(*end_when_left_out_) &&
         end_of_raft_log(ledger_dir(config_)) == end_when_left_out_;
}

// A twin confirms a change by writing the marks and then reading the claims. We do it the other way
// round, so one of us sees the other. A store that is too full for a claim must still be emptied.
Result<> LedgerMember::claim_node(LogPosition end) {
  if (witness_.own_claim() == 0 && !witness_.claim(node_)) return {};
  if (!vouched_) TRY(witness_.refresh());
  if (witness_.marks()[node_] <= end) return {};
  return fail(Problem::damaged, "{}'s disk has just become old.", config_.name);
}

// Its new marks may already be on their way to the store, and would undo whatever we confirmed.
Result<> LedgerMember::check_nobody_goes_alone() const {
  for (size_t other = 0; other < members_.size(); ++other) {
    if (other == node_ || !witness_.is_going_alone(other)) continue;
    return fail(Problem::damaged, "{}'s disk came back too late: the ledger is going on from {}'s.",
                config_.name, config_.control[other].name);
  }
  if (witness_.generation() == generation_) return {};
  return fail(Problem::unavailable, "The ledger has just been founded anew.");
}

// Another node's member could never take our place, and its log answers to another mark.
Result<> LedgerMember::check_disk_is_ours() const {
  const auto owner = read_file(owner_file(config_));
  for (const ControlAddress& other : config_.control) {
    if (other.name == config_.name || owner != owner_text(generation_, other.name)) continue;
    return fail(Problem::damaged, "{} has the disk of {}; if it stays out, give each node its own.",
                config_.name, other.name);
  }
  return {};
}

Result<> LedgerMember::check_for_damage() const {
  auto damage = audit_.damage_of(member_id_);
  if (!damage) {
    const auto checked = check_member_files(ledger_dir(config_), config_.cluster_id);
    if (checked) return {};
    damage = checked.error().message;
  }
  return fail(Problem::damaged, "{}'s ledger is damaged: {}.", config_.name, *damage);
}

bool LedgerMember::attend(const Result<MemberStatus>& status) {
  if (!status || !status->has_leader) return false;
  member_id_ = status->id;
  if (!voting_ && !take_our_place(*status)) return false;
  if (witness_.is_before_a_skip(status->applied)) return false;
  // A disk learns that an entry is committed only with the next one. Members that were killed
  // before that would take us for a learner, and need the third for a quorum.
  if (was_learner_ && members_[node_].commit_idle_entry()) was_learner_ = false;
  if (!std::exchange(voting_, true)) {
    std::ignore = remove_former_data(config_);
    const std::string owner = owner_text(generation_, config_.name);
    if (read_file(owner_file(config_)) != owner)
      std::ignore = write_file(owner_file(config_), owner);
  }
  // There is a quorum, so a try at going on alone was called off, and only its note is left.
  std::ignore = witness_.withdraw_going_alone(node_);
  if (std::exchange(times_given_up_, 0) > 0) failures_ = 0;
  times_made_way_ = times_mute_ = 0;
  left_out_for_ = deadlocked_for_ = {};
  end_when_left_out_.reset();
  learning_ = false;
  state_.set_waiting_for("");
  return true;
}

Result<> LedgerMember::take_our_place(const MemberStatus& status) {
  if (status.learner) {
    was_learner_ = true;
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
  std::string sentence =
      fmt::format("{} {}; start the control nodes that are down.", config_.name, awaits_quorum);
  bool another_is_whole = false;
  for (size_t other = 0; other < members_.size(); ++other) {
    if (other == node_ || !witness_.stands_aside(other)) continue;
    if (witness_.has_whole_disk(other)) {
      another_is_whole = true;
      sentence += fmt::format(" {} has another node's disk, which holds all that was acknowledged.",
                              config_.control[other].name);
      continue;
    }
    sentence += fmt::format(
        " {} cannot vote, for its disk is empty, old or damaged, or it has found no quorum.",
        config_.control[other].name);
  }
  if (others_stand_aside() && !another_is_whole && !holds_every_mark()) {
    sentence += fmt::format(" {}; bring one back, or restore a backup.", no_disk_is_whole);
  }
  return sentence;
}

bool LedgerMember::others_stand_aside() const {
  for (size_t other = 0; other < members_.size(); ++other) {
    if (other != node_ && !witness_.stands_aside(other)) return false;
  }
  return members_.size() > 1;
}

// A node that seems to be down may be only cut off from us, and see the same notes.
// A note outlasts its node, and one that is dead would not rejoin us.
bool LedgerMember::speaks_for_a_majority() const {
  size_t votes = 1;
  for (size_t other = 0; other < members_.size(); ++other) {
    if (other == node_) continue;
    if (witness_.is_going_alone(other)) return false;
    votes += witness_.stands_behind(other) && node_runs(config_.control[other]) ? 1 : 0;
  }
  return votes > 1 && 2 * votes > members_.size();
}

bool LedgerMember::is_left_alone() const {
  return (others_stand_aside() || speaks_for_a_majority()) && holds_every_mark();
}

bool LedgerMember::holds_every_mark() const {
  return end_of_raft_log(ledger_dir(config_)) >= highest(witness_.marks());
}

// After a try that failed, another node gets the chance, or the store a rest.
bool LedgerMember::may_go_on_alone() const {
  return Clock::now() >= next_try_alone_ && is_left_alone();
}

bool LedgerMember::has_anothers_whole_disk() const {
  return !check_disk_is_ours() && holds_every_mark() &&
         generation_of(end_of_raft_log(ledger_dir(config_))) == generation_ && check_for_damage();
}

// Such a disk cannot vote in our name, but a founding needs no name. We step back in first, like
// any node, so at most one goes on. The nodes take turns, or two would call each other off.
Result<> LedgerMember::carry_on_from_anothers_disk(const std::stop_token& stop) {
  for (size_t earlier = 0; earlier < node_; ++earlier) {
    if (witness_.has_whole_disk(earlier)) rest(stop, time_to_make_way / 2);
  }
  TRY(witness_.refresh());
  if (stop.stop_requested() || !is_left_alone()) return {};
  TRY(claim_node(end_of_raft_log(ledger_dir(config_))));
  TRY(step_back_in());
  return carry_on_alone();
}

Result<> LedgerMember::carry_on_alone() {
  const auto check_still_alone = [this]() -> Result<> {
    TRY(witness_.refresh());
    if (is_left_alone()) return {};
    return fail(Problem::unavailable, "{}", why_no_quorum());
  };
  TRY(check_still_alone());
  if (!check_for_damage()) return {};
  spdlog::warn("{} The ledger goes on from this one.",
               others_stand_aside() ? "Every other control node has lost its disk."
                                    : "The other control nodes that run cannot catch up.");
  vouched_ = false;  // If this fails, only the store can tell how far it got.
  const auto announce = [&]() -> Result<std::string> {
    TRY(check_still_alone());
    std::string attempt = random_hex(4);
    auto alone = witness_.announce_going_alone(node_, attempt).and_then(check_still_alone);
    if (!alone) std::ignore = witness_.withdraw_going_alone(node_, attempt);
    TRY(alone);
    return attempt;
  };
  auto founded = refound_from_disk(config_, node_, witness_, announce);
  if (!founded) next_try_alone_ = Clock::now() + pause_after_failing_alone;
  deadlocked_for_ = {};
  return founded;
}

}  // namespace patchcensus
