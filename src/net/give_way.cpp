#include "net/give_way.h"

#include <unistd.h>
#include <cerrno>
#include <csignal>
#include <ctime>

namespace patchcensus {
namespace {

constexpr int niceness = 10;
constinit thread_local volatile sig_atomic_t has_given_way = 0;
constinit thread_local std::optional<timer_t> timer;

// On Linux, each thread has a niceness of its own.
void be_nice(int /*signal*/) {
  const int error = errno;
  has_given_way = 1;
  [[maybe_unused]] const int ignored = nice(niceness);
  errno = error;
}

}  // namespace

GiveWay::GiveWay(Duration after) : after_(after) {
  if (after_ == Duration()) return;
  struct sigaction action{};
  action.sa_handler = be_nice;
  action.sa_flags = SA_RESTART;
  sigaction(SIGVTALRM, &action, nullptr);
  sigevent event{.sigev_signo = SIGVTALRM, .sigev_notify = SIGEV_THREAD_ID};
  event._sigev_un._tid = gettid();
  if (timer_t made{}; timer_create(CLOCK_THREAD_CPUTIME_ID, &event, &made) == 0) timer = made;
}

GiveWay::~GiveWay() {
  if (timer) timer_delete(*std::exchange(timer, {}));
}

void give_way_only_after(Duration processor_time) {
  if (!timer) return;
  const int64_t microseconds = processor_time.count();
  const itimerspec once{.it_value = {microseconds / 1'000'000, microseconds % 1'000'000 * 1'000}};
  timer_settime(*timer, 0, &once, nullptr);
}

bool GiveWay::has_happened() {
  return has_given_way != 0;
}

}  // namespace patchcensus
