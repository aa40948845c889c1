#include "node/node_state.h"

#include <spdlog/spdlog.h>
#include <unistd.h>
#include <algorithm>
#include <condition_variable>

#include "node/roster.h"

namespace patchcensus {

NodeState::NodeState(std::string name, std::filesystem::path local_dir)
    : name_(std::move(name)), local_dir_(std::move(local_dir)) {
  if (!local_dir_.empty())
    roster_watch_ = std::jthread([this](const std::stop_token& stop) { keep_roster_true(stop); });
}

void NodeState::set_pid(pid_t& part, pid_t pid) {
  const std::lock_guard lock(mutex_);
  part = pid;
  update_roster();
}

void NodeState::set_waiting_for(const std::string& sentence) {
  const std::lock_guard lock(mutex_);
  if (sentence == waiting_for_) return;
  waiting_for_ = sentence;
  spdlog::info("{}", sentence.empty() ? "This node votes in the ledger." : sentence);
  update_roster();
}

std::string NodeState::waiting_for() const {
  const std::lock_guard lock(mutex_);
  return waiting_for_;
}

std::vector<pid_t> NodeState::pids() const {
  std::vector pids{getpid(), ledger_pid_, engine_pid_};
  std::erase(pids, 0);
  return pids;
}

// A writer that was slow, and that the others did not wait for, undoes their changes.
void NodeState::keep_roster_true(const std::stop_token& stop) const {
  while (rest(stop, std::chrono::milliseconds(500)), !stop.stop_requested()) {
    const Roster roster = read_roster(local_dir_).value_or(Roster{});
    const auto ours = std::ranges::find(roster.nodes, name_, &RosterNode::name);
    const std::lock_guard lock(mutex_);
    if (ours != roster.nodes.end() &&
        (ours->waiting_for != waiting_for_ || !std::ranges::is_permutation(ours->pids, pids())))
      update_roster();
  }
}

void NodeState::update_roster() const {
  if (local_dir_.empty()) return;
  const auto updated = change_roster(local_dir_, [&](Roster& roster) {
    for (RosterNode& node : roster.nodes) {
      if (node.name != name_) continue;
      node.pids = pids();
      node.waiting_for = waiting_for_;
    }
  });
  if (!updated) spdlog::warn("{}", updated.error().message);
}

void rest(const std::stop_token& stop, std::chrono::milliseconds time) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_for(lock, stop, time, [] { return false; });
}

}  // namespace patchcensus
