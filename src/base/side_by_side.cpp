#include "base/side_by_side.h"

#include <atomic>
#include <semaphore>
#include <system_error>
#include <thread>
#include <vector>

#include "base/memory_meter.h"
#include "base/process_memory.h"
#include "base/pulse.h"
#include "base/working_for.h"

namespace patchcensus {

void side_by_side(size_t count, const std::function<void(size_t)>& work) {
  static std::counting_semaphore<> spare_threads(384);
  std::atomic<size_t> taken = 0;
  const auto take_turns = [&] {
    try {
      for (size_t next = taken++; next < count && !is_called_off(); next = taken++) work(next);
    } catch (const std::bad_alloc&) {
      taken = count;
    }
  };
  const auto help = [&, pulse = Pulse::of_this_thread(), job = WorkingFor::job_of_this_thread()] {
    const Pulse::Scope same_pulse(pulse);
    job != nullptr ? for_job(*job, take_turns)() : take_turns();
    spare_threads.release();
  };
  MemoryMeter unlimited;
  const MeteredMemory metered(unlimited);
  // RLIMIT_DATA would count each thread's whole stack.
  const size_t wanted = count > 1 && data_limit_bytes() == UINT64_MAX ? count - 1 : 0;
  std::vector<std::jthread> helpers;
  try {
    while (helpers.size() < wanted && taken < count && spare_threads.try_acquire()) {
      helpers.emplace_back(help);
    }
  } catch (const std::system_error&) {
    spare_threads.release();
  }
  take_turns();
}

}  // namespace patchcensus
