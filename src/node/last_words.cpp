#include "node/last_words.h"

#include <fcntl.h>
#include <poll.h>
#include <unistd.h>
#include <atomic>
#include <csignal>
#include <fstream>

#include "base/working_for.h"

namespace patchcensus {
namespace {

constexpr int look_every_ms = 20;

std::atomic<int> moment_ms = 0;
std::atomic<int> longest_hold_ms = 0;
std::atomic<bool> crashing = false;
std::atomic<const std::string*> crashed_job = nullptr;  // Its thread never goes on, so it lasts.

// Made beforehand, as a signal handler may not allocate.
std::string note_file;
std::string note_start;

void die_of(int signal) {
  std::signal(signal, SIG_DFL);
  std::raise(signal);
}

void write_note(const std::string& job) {
  const int file = open(note_file.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600);
  std::ignore = write(file, note_start.data(), note_start.size());
  std::ignore = write(file, job.data(), job.size());
  close(file);
}

void hold_and_die(int signal) {
  if (const std::string* job = WorkingFor::job_of_this_thread()) {
    const std::string* none = nullptr;  // A later crash may only be a consequence of the first.
    if (crashed_job.compare_exchange_strong(none, job) && !note_file.empty()) write_note(*job);
  }
  crashing = true;
  poll(nullptr, 0, moment_ms);
  for (int held_ms = moment_ms; held_ms < longest_hold_ms; held_ms += look_every_ms) {
    poll(nullptr, 0, look_every_ms);
  }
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

void hold_until_heard(std::chrono::milliseconds longest) {
  longest_hold_ms = static_cast<int>(longest.count());
}

void last_words_are_heard() {
  longest_hold_ms = 0;
}

std::optional<Crash> keep_last_words_in(const std::string& file, const std::string& life_id) {
  note_file = file;
  note_start = life_id + ' ';
  Crash last;
  if (std::ifstream(file) >> last.id >> last.job_id) return last;
  return std::nullopt;
}

std::optional<std::string> job_that_crashed() {
  const std::string* job = crashed_job;
  return job == nullptr ? std::nullopt : std::optional(*job);
}

}  // namespace patchcensus
