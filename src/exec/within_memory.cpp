#include "exec/within_memory.h"

#include <malloc.h>
#include <algorithm>

#include "base/memory_meter.h"
#include "census/reuse.h"
#include "net/new_thread.h"
#include "net/offload_pool.h"

namespace patchcensus {
namespace {

// Ordinary leaves leave less. Threads that each kept the peak of a costly one aborted their worker.
constexpr int64_t most_bytes_left_in_a_thread = 96 << 20;

std::atomic<int64_t> left_in_all_threads_bytes = 0;

// The buffers that a thread's earlier tasks have left in it, which no task's meter counts.
struct Leftovers {
  Leftovers() = default;
  Leftovers(const Leftovers&) = delete;
  Leftovers& operator=(const Leftovers&) = delete;
  ~Leftovers() { left_in_all_threads_bytes -= bytes; }

  void add(int64_t more_bytes) {
    more_bytes = std::max(more_bytes, -bytes);
    bytes += more_bytes;
    left_in_all_threads_bytes += more_bytes;
  }

  // A core has several threads, so they also have a limit together.
  [[nodiscard]] bool are_too_many() const {
    return bytes > most_bytes_left_in_a_thread ||
           std::cmp_greater(left_in_all_threads_bytes.load(), limit_of_all_tasks_bytes() / 4);
  }

  int64_t bytes = 0;
};

struct LimitInSight {
  explicit LimitInSight(const std::function<bool()>& is_within) {
    is_task_within_limit = &is_within;
  }
  LimitInSight(const LimitInSight&) = delete;
  LimitInSight& operator=(const LimitInSight&) = delete;
  ~LimitInSight() { is_task_within_limit = nullptr; }
};

}  // namespace

Result<Product> within_memory(uint64_t limit_bytes, const std::function<Result<Product>()>& task) {
  thread_local Leftovers leftovers;
  MemoryMeter meter{limit_bytes};
  const std::function<bool()> is_within_limit = [&] {
    return std::cmp_less_equal(meter.peak_bytes + leftovers.bytes, limit_bytes);
  };
  Result<Product> product = [&] {
    const LimitInSight in_sight(is_within_limit);
    const MeteredMemory metered_memory(meter);
    return unless_refused_memory(task);
  }();
  const bool has_fitted = is_within_limit();
  const auto answer_bytes = static_cast<int64_t>(product ? product->bytes.capacity() : 0);
  leftovers.add(meter.held_bytes - answer_bytes);
  if (leftovers.are_too_many()) retire_this_thread();
  if (!product || has_fitted) return product;

  product = {};
  malloc_trim(0);  // The new thread has a heap of its own, and cannot reuse what this one freed.
  on_new_thread([&] { product = metered([&] { return within_memory(limit_bytes, task); }); });
  return product;
}

}  // namespace patchcensus
