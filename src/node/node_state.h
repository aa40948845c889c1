// How a control node's parts are doing, for the log, the API's refusals and a local roster.
#pragma once

#include <sys/types.h>
#include <chrono>
#include <filesystem>
#include <mutex>
#include <stop_token>
#include <string>
#include <thread>
#include <vector>

namespace patchcensus {

// May be used from many threads.
class NodeState {
 public:
  // `local_dir` is the folder of the local cluster that this node belongs to, or empty.
  NodeState(std::string name, std::filesystem::path local_dir);

  // Zero while it does not run.
  void set_ledger_pid(pid_t pid) { set_pid(ledger_pid_, pid); }
  void set_engine_pid(pid_t pid) { set_pid(engine_pid_, pid); }

  // Why this node's member of the ledger has no vote or no quorum. Empty when it has both.
  void set_waiting_for(const std::string& sentence);
  [[nodiscard]] std::string waiting_for() const;

 private:
  void set_pid(pid_t& part, pid_t pid);
  [[nodiscard]] std::vector<pid_t> pids() const;
  void update_roster() const;
  void keep_roster_true(const std::stop_token& stop) const;

  const std::string name_;
  const std::filesystem::path local_dir_;

  mutable std::mutex mutex_;
  pid_t ledger_pid_ = 0;
  pid_t engine_pid_ = 0;
  std::string waiting_for_;
  std::jthread roster_watch_;
};

inline constexpr const char* still_starting = "The node is starting.";

// Parts of the sentence of a node whose member runs without a quorum.
inline constexpr const char* awaits_quorum = "waits for a quorum of the ledger";
inline constexpr const char* no_disk_is_whole = "No disk holds all that was acknowledged";

// Sleeps, unless or until a stop is asked for.
void rest(const std::stop_token& stop, std::chrono::milliseconds time);

}  // namespace patchcensus
