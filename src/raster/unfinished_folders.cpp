#include "raster/unfinished_folders.h"

#include <semaphore.h>
#include <unistd.h>
#include <atomic>
#include <csignal>
#include <thread>

namespace patchcensus {
namespace {

// A signal handler may do little more than wake a thread.
sem_t interrupted;
std::atomic<int> caught_signal;

void wake_cleaner(int number) {
  caught_signal = number;
  sem_post(&interrupted);
}

void clean_up_when_interrupted(UnfinishedFolders* folders) {
  while (sem_wait(&interrupted) != 0) continue;
  folders->mutex.lock();
  std::error_code ignored;
  for (const auto& path : folders->paths) std::filesystem::remove_all(path, ignored);
  std::signal(caught_signal, SIG_DFL);
  kill(getpid(), caught_signal);
  _exit(128 + caught_signal);  // The first process of a container survives that signal.
}

UnfinishedFolders* start_cleaner() {
  auto* folders = new UnfinishedFolders;  // Never freed, since the thread outlives main.
  sem_init(&interrupted, 0, 0);
  std::thread(clean_up_when_interrupted, folders).detach();
  for (const int number : {SIGINT, SIGTERM}) {
    struct sigaction present{};
    sigaction(number, nullptr, &present);
    if (present.sa_handler == SIG_DFL) std::signal(number, wake_cleaner);
  }
  return folders;
}

}  // namespace

UnfinishedFolders& unfinished_folders() {
  static UnfinishedFolders* const folders = start_cleaner();
  return *folders;
}

}  // namespace patchcensus
