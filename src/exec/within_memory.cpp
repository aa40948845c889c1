#include "exec/within_memory.h"

#include <malloc.h>
#include <algorithm>

#include "base/memory_meter.h"
#include "net/new_thread.h"
#include "net/offload_pool.h"

namespace patchcensus {

// Ordinary leaves leave less. Threads that each kept the peak of a costly one aborted their worker.
constexpr int64_t most_bytes_left_in_a_thread = 96 << 20;

Result<Product> within_memory(uint64_t limit_bytes, const std::function<Result<Product>()>& task) {
  thread_local int64_t left_by_earlier_tasks_bytes = 0;
  MemoryMeter meter{limit_bytes};
  Result<Product> product = [&] {
    const MeteredMemory metered_memory(meter);
    return unless_refused_memory(task);
  }();
  const int64_t most_bytes = meter.peak_bytes + left_by_earlier_tasks_bytes;
  const auto answer_bytes = static_cast<int64_t>(product ? product->bytes.capacity() : 0);
  left_by_earlier_tasks_bytes =
      std::max<int64_t>(0, left_by_earlier_tasks_bytes + meter.held_bytes - answer_bytes);
  if (left_by_earlier_tasks_bytes > most_bytes_left_in_a_thread) retire_this_thread();
  if (!product || std::cmp_less_equal(most_bytes, limit_bytes)) return product;

  product = {};
  malloc_trim(0);  // The new thread has a heap of its own, and cannot reuse what this one freed.
  on_new_thread([&] { product = metered([&] { return within_memory(limit_bytes, task); }); });
  return product;
}

}  // namespace patchcensus
