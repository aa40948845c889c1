#include "node/slow_members.h"

#include <spdlog/spdlog.h>
#include <latch>

#include "ledger/speed_trial.h"
#include "node/etcd_command.h"
#include "node/node_state.h"

namespace patchcensus {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr int long_waits_for_a_trial = 3;
constexpr auto longest_lap = 400ms;
constexpr auto between_laps = 20ms;
constexpr auto between_trials = 2s;
constexpr auto longest_handover = 3s;
constexpr auto between_handovers = 30s;

}  // namespace

SlowMembers::SlowMembers(const Config& config, size_t node, Etcd& etcd, const Witness& witness,
                         const ClusterStore& store)
    : config_(config),
      node_(node),
      etcd_(etcd),
      witness_(witness),
      store_(store),
      members_(ledger_members(config)) {}

void SlowMembers::note_wait(std::chrono::nanoseconds wait) {
  if (wait > SpeedTrial::quick_enough && long_waits_ < long_waits_for_a_trial) ++long_waits_;
}

void SlowMembers::run(const std::stop_token& stop) {
  bool was_any_slow = false;
  while (members_.size() > 1 && !stop.stop_requested()) {
    rest(stop, 250ms);
    if (long_waits_ < long_waits_for_a_trial && !was_any_slow) continue;
    SpeedTrial trial(members_.size());
    while (!trial.is_over()) {
      const auto times = time_a_lap();
      trial.add_lap(times);
      // A member that runs in bursts has just begun one, and would pass the next laps in it.
      const Duration longest = std::ranges::max(times).value_or(Duration{});
      rest(stop, std::max(between_laps, std::chrono::ceil<std::chrono::milliseconds>(longest / 2)));
      if (stop.stop_requested()) return;
    }
    was_any_slow = false;
    for (size_t member = 0; member < members_.size(); ++member) {
      was_any_slow |= trial.is_slow(member);
      etcd_.set_slow(member, trial.is_slow(member));
      if (trial.is_slow(member) && !trial.is_slow(node_)) take_the_lead_from(member);
    }
    long_waits_ = 0;
    rest(stop, between_trials);
  }
}

std::vector<std::optional<Duration>> SlowMembers::time_a_lap() {
  std::vector<std::optional<Duration>> times(members_.size());
  const auto all_are_in = std::make_shared<std::latch>(members_.size());
  for (size_t member = 0; member < members_.size(); ++member) {
    threads_.post([&, member, all_are_in] {
      const auto start = Clock::now();
      const bool has_answered = members_[member].status(longest_lap).has_value();
      const auto took = std::chrono::ceil<Duration>(Clock::now() - start);
      if (has_answered || took > longest_lap / 2) times[member] = took;
      all_are_in->count_down();
    });
  }
  all_are_in->wait();
  return times;
}

// That is an election. Only so many may pass without the store (ledger/known_terms.h), and each
// costs the vote of a node that has started without it.
void SlowMembers::take_the_lead_from(size_t member) {
  if (Clock::now() < next_handover_ || store_.silence() >= store_silence_limit) return;
  const auto own = members_[node_].status(longest_lap);
  if (!own || own->leads || own->learner || own->applied.term != witness_.known_terms().marked)
    return;
  const auto is_the_leader = [&](const Member& each) {
    return each.id == own->leader_id && each.name == config_.control[member].name;
  };
  if (std::ranges::none_of(members_[node_].members().value_or(std::vector<Member>()),
                           is_the_leader))
    return;
  spdlog::warn(
      "{} leads the ledger, and is far slower than the others. It is asked to hand over to this "
      "node.",
      config_.control[member].name);
  if (members_[member].call("maintenance/transfer-leadership", {{"targetID", own->id}},
                            longest_handover))
    next_handover_ = Clock::now() + between_handovers;
}

}  // namespace patchcensus
