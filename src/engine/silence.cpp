#include "engine/silence.h"

#include <unistd.h>
#include <algorithm>
#include <fstream>

namespace patchcensus {
namespace {

using namespace std::chrono_literals;

constexpr int usual_patience_ticks = 4;
constexpr int greatest_patience_ticks = 24;
constexpr int silences_for_each_lag = 8;

// A ping cannot pass a task, which travels in one piece of up to 5 MiB. Without time for that, a
// slow link or a starved server would lose every large task, however often it was sent.
constexpr uint64_t bytes_for_each_tick = 512 << 10;
constexpr uint64_t most_ticks_for_bytes = 10;

// Threads that are ready to run, for each core, at this moment.
int crowding() {
  std::ifstream file("/proc/loadavg");
  double average = 0;
  long ready = 0;
  file >> average >> average >> average >> ready;
  return static_cast<int>(ready / std::max(sysconf(_SC_NPROCESSORS_ONLN), 1L));
}

}  // namespace

Vigilance vigilance_of(bool control) {
  return control ? Vigilance{.ping_period = 100ms, .tick = 150ms}
                 : Vigilance{.ping_period = 750ms, .tick = 250ms};
}

Instant next_beat(Instant now, Duration period) {
  return now + period - now.time_since_epoch() % period;
}

bool SilenceJudge::tick(uint64_t signs_of_life, bool late, int lag_ticks, uint64_t unechoed_bytes) {
  silent_ticks_ = signs_of_life == signs_of_life_ ? silent_ticks_ + 1 : 0;
  signs_of_life_ = signs_of_life;
  // Dialling a server that is merely slow loses the work on its lane, and slows it further.
  const auto sending_ticks =
      static_cast<int>(std::min(unechoed_bytes / bytes_for_each_tick, most_ticks_for_bytes));
  const int unexplained_ticks = silent_ticks_ - silences_for_each_lag * lag_ticks - sending_ticks;
  if (unexplained_ticks < usual_patience_ticks) return false;
  // On a crowded machine, our lane's thread and a server beside us wait long for their turns.
  const int extra_ticks = (late ? 2 : 0) + crowding() / 2;
  return unexplained_ticks >= std::min(usual_patience_ticks + extra_ticks, greatest_patience_ticks);
}

}  // namespace patchcensus
