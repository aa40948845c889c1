#include "net/side_by_side.h"

#include <atomic>
#include <semaphore>
#include <shared_mutex>
#include <system_error>

#include "base/memory_meter.h"
#include "base/process_memory.h"
#include "base/pulse.h"
#include "base/store_wait.h"
#include "base/working_for.h"
#include "net/offload_pool.h"

namespace patchcensus {
namespace {

constexpr int most_helpers = 384;

// A helper holds the lock while it works. One that comes too late does nothing.
struct Shift {
  std::shared_mutex mutex;
  bool is_over = false;
};

}  // namespace

// The helpers' threads are kept, since the end of a thread interrupts every core of its process.
void side_by_side(size_t count, const std::function<void(size_t)>& work) {
  static std::counting_semaphore<> spare_threads(most_helpers);
  static auto* const pool = new OffloadPool(most_helpers, std::chrono::seconds(10));
  std::atomic<size_t> taken = 0;
  const auto take_turns = [&] {
    try {
      for (size_t next = taken++; next < count && !is_called_off(); next = taken++) work(next);
    } catch (const std::bad_alloc&) {
      taken = count;
    }
  };
  std::optional<StoreWait> wait;
  if (count > 1) wait.emplace();
  const auto shift = std::make_shared<Shift>();
  const auto help = [&take_turns, shift, pulse = Pulse::of_this_thread(),
                     job = WorkingFor::job_of_this_thread()] {
    if (const std::shared_lock lock(shift->mutex); !shift->is_over) {
      const Pulse::Scope same_pulse(pulse);
      job != nullptr ? for_job(*job, take_turns)() : take_turns();
    }
    spare_threads.release();
  };
  const auto end = [](Shift* ours) {  // `work` may throw.
    const std::lock_guard lock(ours->mutex);
    ours->is_over = true;
  };
  const std::unique_ptr<Shift, decltype(end)> until_the_end(shift.get(), end);
  MemoryMeter unlimited;
  const MeteredMemory metered(unlimited);
  // RLIMIT_DATA would count each thread's whole stack.
  const size_t wanted =
      wait && !StoreWait::is_refused() && data_limit_bytes() == UINT64_MAX ? count - 1 : 0;
  for (size_t left = wanted; left > 0 && taken < count && spare_threads.try_acquire(); --left) {
    try {
      pool->post(help);
    } catch (const std::system_error&) {
      break;  // The system has no more threads.
    }
  }
  take_turns();
}

}  // namespace patchcensus
