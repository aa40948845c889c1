// The things, besides a Loop, that would make the logic differ from one run to the next.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <set>
#include <string>

#include "base/loop.h"
#include "base/result.h"
#include "control/proof/proof.h"
#include "ledger/space.h"

namespace patchcensus {

// A thread of a control node has crashed in a job's work.
struct Crash {
  std::string job_id;
  std::string id;  // No other crash has it.
};

struct Surroundings {
  std::function<int64_t()> wall_clock_ms;  // Since 1970. See ledger/records.h.
  std::function<uint64_t()> random;        // Secrets are made from it.

  // Asked often. Once it names one, a thread has crashed in that job's work, and the process ends
  // soon after `on_crash_counted` is called.
  std::function<std::optional<std::string>()> job_that_crashed = [] { return std::nullopt; };

  std::function<uint64_t()> memory_bytes = [] { return 0; };  // What this process has in use.

  // Why the node must take no work, while its store is not the cluster's. It does not block, and is
  // asked from many threads.
  std::function<std::string()> store_refusal = [] { return ""; };
  std::function<bool()> is_store_away = [] { return false; };  // If that is the only reason.

  Proof* proof = &no_proof_needed();

  // Set on a node that only reads, because its ledger does not own the store.
  std::optional<Error> refusal_of_changes;

  std::function<LedgerSpace()> ledger_space = [] { return LedgerSpace(); };  // It does not block.

  // For how long the store has answered no call of this node's. It does not block.
  std::function<Duration()> store_silence = [] { return Duration{}; };

  // Whether that control node has shown no sign of life for some seconds. Only for show.
  std::function<bool(const std::string&)> is_node_silent = [](const std::string&) { return false; };

  bool was_stopped_cleanly = false;  // This node, the last time that it ran.

  std::string life_id;              // Of this process, and so of its crash.
  std::optional<Crash> last_crash;  // Of an earlier process. The ledger may not have counted it.
  std::function<void()> on_crash_counted = [] {};

  std::set<std::string> index_kinds;  // Those that the workers can build.

  // Sixteen hexadecimal digits.
  [[nodiscard]] std::string random_id() const;
};

[[nodiscard]] Surroundings real_surroundings();

}  // namespace patchcensus
