#include "base/memory_meter.h"

#include <malloc.h>
#include <cstdlib>
#include <new>
#include <utility>

namespace patchcensus {
namespace {

constinit thread_local MemoryMeter* current_meter = nullptr;
constinit uint64_t process_budget_bytes = 0;

// Asking malloc for its total is slow, so it is done only each time that a task has grown by this.
constexpr int64_t check_process_every_bytes = 8 << 20;

// Indexing one pack takes about 50 MB, and its buffers are worth keeping.
constexpr int64_t most_kept_by_a_thread_bytes = 96 << 20;

constexpr std::string_view over_budget_message =
    "A worker has too little memory left for one task of this job; use fewer regions, choose a "
    "smaller --window, or ask an admin to raise task_memory_bytes.";

// Half of the task's own memory counts twice, so that a larger task is stopped before a smaller.
[[maybe_unused]] void check_process_budget(MemoryMeter& meter, size_t more_bytes) {
  if (process_budget_bytes == 0) return;
  const int64_t held_bytes = meter.held_bytes + static_cast<int64_t>(more_bytes);
  meter.check_process_at_bytes = held_bytes + check_process_every_bytes;
  thread_should_end() |= held_bytes > most_kept_by_a_thread_bytes;
  const struct mallinfo2 heap = mallinfo2();
  if (heap.uordblks + heap.hblkhd + more_bytes + held_bytes / 2 <= process_budget_bytes) return;
  thread_should_end() = true;
  throw OverProcessBudget();
}

}  // namespace

void set_process_budget(uint64_t heap_bytes) {
  process_budget_bytes = heap_bytes;
}

tl::unexpected<Error> over_process_budget() {
  return fail(Problem::failed, "{}", over_budget_message);
}

bool is_over_process_budget(const Error& error) {
  return error.message == over_budget_message;
}

bool& thread_should_end() {
  thread_local bool should_end = false;
  return should_end;
}

MeteredMemory::MeteredMemory(MemoryMeter& meter) : outer_(std::exchange(current_meter, &meter)) {}

MeteredMemory::~MeteredMemory() {
  current_meter = outer_;
}

Result<> check_memory_limit() {
  const MemoryMeter* meter = current_meter;
  if (meter == nullptr || std::cmp_less_equal(meter->held_bytes, meter->limit_bytes)) return {};
  return needs_too_much_memory(meter->limit_bytes);
}

tl::unexpected<Error> needs_too_much_memory(uint64_t limit_bytes) {
  return fail(Problem::bad_input,
              "One task of this job needs more than {} MiB of memory; use fewer regions, merge "
              "classes with --reclass, leave out medians, choose a smaller --window, or ask an "
              "admin to raise task_memory_bytes.",
              limit_bytes >> 20);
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
  auto* const meter = patchcensus::current_meter;
  if (meter != nullptr &&
      meter->held_bytes + static_cast<int64_t>(bytes) > meter->check_process_at_bytes) {
    patchcensus::check_process_budget(*meter, bytes);
  }
  void* block = std::malloc(bytes == 0 ? 1 : bytes);
  if (block == nullptr) throw std::bad_alloc();
  if (meter != nullptr) meter->held_bytes += static_cast<int64_t>(malloc_usable_size(block));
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
