#include "node/last_words.h"

#include <poll.h>
#include <unistd.h>
#include <atomic>
#include <csignal>

#include "cluster/working_for.h"

namespace patchcensus {
namespace {

std::atomic<int> moment_ms = 0;
std::atomic<bool> crashing = false;
std::atomic<const std::string*> crashed_job = nullptr;  // Its thread never goes on, so it lasts.

void die_of(int signal) {
  std::signal(signal, SIG_DFL);
  std::raise(signal);
}

void hold_and_die(int signal) {
  if (const std::string* job = WorkingFor::job_of_this_thread()) crashed_job = job;
  crashing = true;
  poll(nullptr, 0, moment_ms);
  die_of(signal);
}

void name_job_and_die(int signal) {
  WorkingFor::job_of_this_thread() == nullptr ? die_of(signal) : hold_and_die(signal);
}

void handle_crashes(void (*handler)(int), std::chrono::milliseconds moment) {
  moment_ms = static_cast<int>(moment.count());
  struct sigaction action{};
  action.sa_handler = handler;
  action.sa_flags = SA_ONSTACK;  // The offload threads have such a stack.
  for (const int signal : {SIGSEGV, SIGBUS, SIGILL, SIGFPE, SIGABRT})
    sigaction(signal, &action, nullptr);
}

}  // namespace

void allow_last_words(std::chrono::milliseconds moment) {
  handle_crashes(hold_and_die, moment);
}

bool is_crashing() {
  return crashing;
}

void allow_last_words_on_jobs(std::chrono::milliseconds moment) {
  handle_crashes(name_job_and_die, moment);
}

std::optional<std::string> job_that_crashed() {
  const std::string* job = crashed_job;
  return job == nullptr ? std::nullopt : std::optional(*job);
}

}  // namespace patchcensus
