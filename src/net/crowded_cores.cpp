#include "net/crowded_cores.h"

#include <sched.h>
#include <unistd.h>
#include <atomic>
#include <chrono>
#include <ctime>
#include <fstream>
#include <limits>
#include <mutex>
#include <string>

namespace patchcensus {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

// The kernel tells idle time in steps of 10 ms.
constexpr auto look_every = 100ms;

struct Reading {
  Clock::time_point when;
  int cores = 0;
  double idle_seconds = 0;
  double own_seconds = 0;
};

Reading read_cores() {
  Reading reading{.when = Clock::now(),
                  .own_seconds = static_cast<double>(std::clock()) / CLOCKS_PER_SEC};
  cpu_set_t allowed;
  if (sched_getaffinity(getpid(), sizeof allowed, &allowed) != 0) return reading;
  std::ifstream lines("/proc/stat");
  std::string name;
  double busy = 0;
  double idle = 0;
  while (lines >> name >> busy >> busy >> busy >> idle && name.starts_with("cpu")) {
    lines.ignore(std::numeric_limits<std::streamsize>::max(), '\n');
    if (name == "cpu" || !CPU_ISSET(std::stoul(name.substr(3)), &allowed)) continue;
    ++reading.cores;
    reading.idle_seconds += idle / static_cast<double>(sysconf(_SC_CLK_TCK));
  }
  return reading;
}

}  // namespace

// Threads wait for a core long before none is idle. Within one process, priorities see to that.
bool CoreUse::is_crowded() const {
  return idle < 0.25 && 1 - idle - ours > 0.25;
}

bool are_cores_crowded() {
  static std::mutex mutex;
  static Reading last;
  static std::atomic<bool> is_crowded = false;
  const std::unique_lock lock(mutex, std::try_to_lock);
  if (!lock || Clock::now() - last.when < look_every) return is_crowded;
  const Reading now = read_cores();
  const double seconds = now.cores * std::chrono::duration<double>(now.when - last.when).count();
  is_crowded = now.cores > 0 && now.cores == last.cores &&
               CoreUse{(now.idle_seconds - last.idle_seconds) / seconds,
                       (now.own_seconds - last.own_seconds) / seconds}
                   .is_crowded();
  last = now;
  return is_crowded;
}

}  // namespace patchcensus
