#include "base/memory_meter.h"

#include <malloc.h>
#include <algorithm>
#include <cstdlib>
#include <new>
#include <utility>

namespace patchcensus {
namespace {

constinit thread_local MemoryMeter* current_meter = nullptr;

}  // namespace

MeteredMemory::MeteredMemory(MemoryMeter& meter) : outer_(std::exchange(current_meter, &meter)) {}

MeteredMemory::~MeteredMemory() {
  current_meter = outer_;
}

Result<> check_memory_limit() {
  MemoryMeter* meter = current_meter;
  if (meter == nullptr) return {};
  meter->peak_bytes = std::max(meter->peak_bytes, meter->held_bytes);
  if (std::cmp_less_equal(meter->held_bytes, meter->limit_bytes)) return {};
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
