// One child process, as its node sees it. sandbox.h explains the idea.
#pragma once

#include <sys/types.h>
#include <memory>

#include "base/loop.h"
#include "sandbox/inside.h"

namespace patchcensus {

// What the kernel says of a process. All zeros once it has ended.
struct ProcessUse {
  Duration processor_time{};
  uint64_t private_bytes = 0;
  uint64_t peak_bytes = 0;  // Resident, with the libraries' code.
  bool is_asleep = false;   // Or stopped.
};

// Killed and reaped when this ends. The kernel kills it if the node dies.
class SandboxProcess {
 public:
  // It gets `descriptor` as its channel, and no other. Any error is Problem::unavailable.
  [[nodiscard]] static Result<std::unique_ptr<SandboxProcess>> start(int descriptor);

  explicit SandboxProcess(pid_t pid) : pid_(pid) {}
  SandboxProcess(const SandboxProcess&) = delete;
  SandboxProcess& operator=(const SandboxProcess&) = delete;
  ~SandboxProcess() { end(); }

  [[nodiscard]] ProcessUse use() const;

  void limit_data(uint64_t bytes) const;
  void lower_priority() const;
  void set_paused(bool is_paused) const;

  // Returns its status, as waitpid gives it. That of a process which was ending anyway is its own.
  int end();

 private:
  pid_t pid_;
  std::optional<int> status_;
};

// Kills and reaps them all, and lets no other start. For a node that is about to end, or to execute
// itself anew, since its next life would not know them.
void end_sandboxes_for_good();

}  // namespace patchcensus
