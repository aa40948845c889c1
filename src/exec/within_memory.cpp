#include "exec/within_memory.h"

#include <malloc.h>
#include <algorithm>

#include "base/memory_meter.h"
#include "base/process_memory.h"
#include "census/reuse.h"
#include "net/new_thread.h"
#include "net/offload_pool.h"

namespace patchcensus {
namespace {

// Ordinary leaves leave less. Threads that each kept the peak of a costly one aborted their worker.
constexpr int64_t most_bytes_left_in_a_thread = 96 << 20;

std::atomic<int64_t> left_in_all_threads_bytes = 0;
std::atomic<int64_t> left_in_idle_threads_bytes = 0;

// The buffers that a thread's earlier tasks have left in it, which no task's own meter counts.
// During a task they count towards the limit of all tasks. Threads between tasks may together keep
// a quarter of that limit besides.
class Leftovers {
 public:
  Leftovers() = default;
  Leftovers(const Leftovers&) = delete;
  Leftovers& operator=(const Leftovers&) = delete;
  ~Leftovers() {
    left_in_all_threads_bytes -= bytes_;
    left_in_idle_threads_bytes -= idle_bytes_;
  }

  [[nodiscard]] int64_t bytes() const { return bytes_; }

  void begin_task() {
    left_in_idle_threads_bytes -= std::exchange(idle_bytes_, 0);
    in_use_.set(bytes_);
  }

  // Says whether the thread may keep them. When tasks are short of room, the quarter is for the
  // buffers of busy threads too.
  [[nodiscard]] bool end_task(int64_t more_bytes) {
    more_bytes = std::max(more_bytes, -bytes_);
    bytes_ += more_bytes;
    in_use_.set(0);
    const int64_t of_all = left_in_all_threads_bytes += more_bytes;
    const int64_t of_idle = left_in_idle_threads_bytes += idle_bytes_ = bytes_;
    const bool may_keep = bytes_ <= most_bytes_left_in_a_thread &&
                          std::cmp_less_equal(has_room_for_more_tasks() ? of_idle : of_all,
                                              limit_of_all_tasks_bytes() / 4);
    if (!may_keep) left_in_idle_threads_bytes -= std::exchange(idle_bytes_, 0);
    return may_keep;
  }

 private:
  int64_t bytes_ = 0;
  int64_t idle_bytes_ = 0;
  MemoryMeter::Part in_use_;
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
  leftovers.begin_task();
  has_task_used_caches = false;
  MemoryMeter meter{limit_bytes};
  const std::function<bool()> is_within_limit = [&] {
    return std::cmp_less_equal(meter.peak_bytes + leftovers.bytes(), limit_bytes);
  };
  Result<Product> product = [&] {
    const LimitInSight in_sight(is_within_limit);
    const MeteredMemory metered_memory(meter);
    return unless_refused_memory(task);
  }();
  const bool has_fitted = is_within_limit();
  const auto answer_bytes = static_cast<int64_t>(product ? product->bytes.capacity() : 0);
  if (!leftovers.end_task(meter.held_bytes - answer_bytes)) {
    retire_this_thread(/*must_trim=*/private_memory_bytes() > limit_of_all_tasks_bytes());
  }
  const bool blames_caches =
      !product && has_task_used_caches && is_past_task_limit(product.error());
  if (product ? has_fitted : !blames_caches) return product;

  product = {};
  malloc_trim(0);  // The new thread has a heap of its own, and cannot reuse what this one freed.
  on_new_thread([&] {
    must_task_label_cells = blames_caches;
    product = metered([&] { return within_memory(limit_bytes, task); });
  });
  return product;
}

}  // namespace patchcensus
