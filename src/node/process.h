// Starts other programs.
#pragma once

#include <sys/types.h>
#include <chrono>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"

namespace patchcensus {

struct Command {
  std::vector<std::string> words;        // The first is a path, or a name for find_program.
  std::vector<std::string> environment;  // "NAME=value", besides our own.
  std::string log_file;                  // Its output is added here, or else to our own.
};

// Looks among the wheel's files, on PATH and in the sbin folders.
[[nodiscard]] Result<std::string> find_program(const std::string& name);

// In a session of its own, so that it outlives us and our terminal.
[[nodiscard]] Result<pid_t> start_detached(const Command& command);

// A process that the kernel kills if the thread that started it ends, however that ends.
class Child {
 public:
  [[nodiscard]] static Result<Child> start(const Command& command);

  Child(Child&& other) noexcept;
  ~Child() { stop(); }

  // Returns as soon as it has.
  [[nodiscard]] bool ends_within(std::chrono::milliseconds time);

  // Asks it to end, and soon insists.
  void stop();

  [[nodiscard]] pid_t pid() const { return pid_; }

  // Requires: it has ended.
  [[nodiscard]] bool was_killed() const;
  [[nodiscard]] bool succeeded() const { return status_ == 0; }

 private:
  explicit Child(pid_t pid);

  pid_t pid_;
  int pid_descriptor_;
  std::optional<int> status_;
};

// What the program has printed, to either stream, if it ends well and in time.
[[nodiscard]] Result<std::string> output_of(Command command, std::chrono::milliseconds timeout);

// For this process and those that it starts. A lane has a connection to every worker.
void raise_open_file_limit();

}  // namespace patchcensus
