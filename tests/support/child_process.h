// A program that a test starts, and that cannot outlive the test.
#pragma once

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>
#include <array>
#include <chrono>
#include <csignal>
#include <functional>
#include <string>
#include <thread>
#include <vector>

#include "base/check.h"

namespace patchcensus {

class ChildProcess {
 public:
  // It is ended with `last_signal`, also if the test crashes.
  explicit ChildProcess(std::vector<std::string> words, int last_signal = SIGKILL)
      : last_signal_(last_signal) {
    std::vector<char*> arguments;
    for (std::string& word : words) arguments.push_back(word.data());
    arguments.push_back(nullptr);
    std::array<int, 2> ends{};
    CHECK(pipe2(ends.data(), O_CLOEXEC) == 0, "no pipe for {}", words[0]);
    pid_ = fork();
    CHECK(pid_ >= 0, "no process for {}", words[0]);
    if (pid_ == 0) {
      prctl(PR_SET_PDEATHSIG, last_signal);
      dup2(ends[1], STDOUT_FILENO);
      execvp(arguments[0], arguments.data());
      _exit(127);
    }
    close(ends[1]);
    output_ = ends[0];
  }
  ChildProcess(const ChildProcess&) = delete;
  ChildProcess& operator=(const ChildProcess&) = delete;
  ~ChildProcess() {
    signal(last_signal_);
    waitpid(pid_, nullptr, 0);
    close(output_);
  }

  [[nodiscard]] pid_t pid() const { return pid_; }
  void signal(int number) const { kill(pid_, number); }

  [[nodiscard]] bool has_ended() const {
    siginfo_t change{};
    waitid(P_PID, pid_, &change, WEXITED | WNOHANG | WNOWAIT);
    return change.si_pid != 0;
  }

  // Waits for a server's start. False as soon as it has ended, or after two minutes.
  [[nodiscard]] bool becomes_ready(const std::function<bool()>& is_ready) const {
    const auto give_up = std::chrono::steady_clock::now() + std::chrono::minutes(2);
    while (!is_ready()) {
      if (has_ended() || std::chrono::steady_clock::now() > give_up) return false;
      std::this_thread::sleep_for(std::chrono::milliseconds(10));
    }
    return true;
  }

  // Returns once every thread has stopped. On a busy machine, some run on well after the signal.
  void freeze() const {
    signal(SIGSTOP);
    siginfo_t change{};
    TEMP_FAILURE_RETRY(waitid(P_PID, pid_, &change, WSTOPPED | WEXITED | WNOWAIT));
    CHECK(change.si_code == CLD_STOPPED, "process {} ended before it could be frozen", pid_);
  }

  // The next line of its output; empty at the end.
  [[nodiscard]] std::string read_line() const {
    std::string line;
    char letter = 0;
    while (TEMP_FAILURE_RETRY(read(output_, &letter, 1)) == 1 && letter != '\n') line += letter;
    return line;
  }

 private:
  int last_signal_;
  pid_t pid_ = -1;
  int output_ = -1;
};

}  // namespace patchcensus
