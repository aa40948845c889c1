#include "base/memory_meter.h"

#include <malloc.h>
#include <algorithm>
#include <atomic>
#include <cstdlib>
#include <new>
#include <utility>

namespace patchcensus {
namespace {

constinit thread_local MemoryMeter* current_meter = nullptr;

// Meters report in these steps, so that threads seldom write to the totals.
constexpr int64_t step_bytes = 1 << 20;
std::atomic<uint64_t> limit_of_all_bytes = UINT64_MAX;
std::atomic<uint64_t> held_by_all_bytes = 0;
std::atomic<uint64_t> holders = 0;
std::atomic<MemoryMeter*> spared = nullptr;

}  // namespace

MeteredMemory::MeteredMemory(MemoryMeter& meter) : outer_(std::exchange(current_meter, &meter)) {}

MeteredMemory::~MeteredMemory() {
  MemoryMeter* ours = std::exchange(current_meter, outer_);
  if (spared == ours) spared = nullptr;
}

void MemoryMeter::Part::set(int64_t bytes) {
  bytes = std::max<int64_t>(0, bytes) / step_bytes * step_bytes;
  if (bytes == bytes_) return;
  held_by_all_bytes += bytes - bytes_;
  holders += (bytes > 0 ? 1 : 0) - (bytes_ > 0 ? 1 : 0);
  bytes_ = bytes;
}

Result<> MemoryMeter::check() {
  peak_bytes = std::max(peak_bytes, held_bytes);
  if (std::cmp_greater(held_bytes, limit_bytes)) {
    return fail(Problem::bad_input,
                "One task of this job needs more than {} MiB of memory; use fewer regions, merge "
                "classes with --reclass, leave out medians, choose a smaller --window, or ask an "
                "admin to raise task_memory_bytes.",
                limit_bytes >> 20);
  }
  if (limit_bytes == UINT64_MAX) return {};  // It only measures.
  part.set(held_bytes);
  const uint64_t limit_of_all = limit_of_all_bytes;
  if (held_by_all_bytes <= limit_of_all) return {};
  // Those that go on hold half of the limit at most, besides the one that is spared.
  const uint64_t small_bytes = limit_of_all / 2 / std::max<uint64_t>(holders, 1);
  if (std::cmp_less_equal(held_bytes, small_bytes) || spared == this) return {};
  MemoryMeter* nobody = nullptr;
  if (this == current_meter && spared.compare_exchange_strong(nobody, this)) return {};
  return fail(Problem::unavailable,
              "The workers are short of memory for this job's tasks beside those of other jobs; it "
              "goes on when they have room.");
}

void limit_memory_of_all_tasks(uint64_t bytes) {
  limit_of_all_bytes = bytes;
}

Result<> check_memory_limit() {
  return current_meter == nullptr ? Result<>() : current_meter->check();
}

}  // namespace patchcensus

#if defined(__has_feature)
#if __has_feature(address_sanitizer) || __has_feature(thread_sanitizer)
#define PATCHCENSUS_SANITIZED
#endif
#elif defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
#define PATCHCENSUS_SANITIZED
#endif

#ifndef PATCHCENSUS_SANITIZED

// The forms for arrays and without exceptions call these.
void* operator new(size_t bytes) {
  void* block = std::malloc(bytes == 0 ? 1 : bytes);
  if (block == nullptr) throw std::bad_alloc();
  if (auto* meter = patchcensus::current_meter) {
    meter->held_bytes += static_cast<int64_t>(malloc_usable_size(block));
  }
  return block;
}

void operator delete(void* block) noexcept {
  if (auto* meter = patchcensus::current_meter) {
    meter->held_bytes -= static_cast<int64_t>(malloc_usable_size(block));
  }
  std::free(block);
}

void operator delete(void* block, size_t /*bytes*/) noexcept {
  operator delete(block);
}

#endif
