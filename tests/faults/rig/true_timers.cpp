// Preloaded before libfaketime, which shifts every absolute timerfd, even on the monotonic clock.
// Asio arms a timer that is already due in just that way, so it would never fire. No real step of
// the wall clock does that.
#include <dlfcn.h>
#include <sys/syscall.h>
#include <unistd.h>

extern "C" int timerfd_settime(int timer, int flags, const void* setting, void* old_setting) {
  return static_cast<int>(syscall(SYS_timerfd_settime, timer, flags, setting, old_setting));
}

// It also shifts another process's processor time, whose clock has a negative id. A sandbox then
// seems to have computed for days.
extern "C" int clock_gettime(int clock, void* time) {
  if (clock < 0) return static_cast<int>(syscall(SYS_clock_gettime, clock, time));
  static const auto next = reinterpret_cast<int (*)(int, void*)>(dlsym(RTLD_NEXT, "clock_gettime"));
  return next(clock, time);
}
