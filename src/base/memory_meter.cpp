#include "base/memory_meter.h"

#include <malloc.h>
#include <algorithm>
#include <atomic>
#include <cstdlib>
#include <new>
#include <optional>
#include <utility>

#include "base/memory_ceiling.h"

namespace patchcensus {
namespace {

constinit thread_local MemoryMeter* current_meter = nullptr;

// Meters report in these steps, so that threads seldom write to the totals.
constexpr int64_t step_bytes = 1 << 20;
std::atomic<uint64_t> limit_of_all_bytes = UINT64_MAX;
std::atomic<uint64_t> held_by_all_bytes = 0;
std::atomic<uint64_t> holders = 0;
std::atomic<MemoryMeter*> spared = nullptr;

// So that a small task does not pay for another user's large ones.
constexpr uint64_t never_refused_bytes = 16 << 20;

struct Refused : std::bad_alloc {};
constinit thread_local MemoryMeter* meter_below_ceiling = nullptr;
constinit thread_local int exemptions = 0;
constinit thread_local std::optional<uint64_t> refused_at_bytes;  // What the task would have held.

tl::unexpected<Error> too_large(uint64_t limit_bytes) {
  return fail(Problem::bad_input,
              "One task of this job needs more than {} MiB of memory; use fewer regions, merge "
              "classes with --reclass, leave out medians, choose a smaller --window, or ask an "
              "admin to raise task_memory_bytes.",
              limit_bytes >> 20);
}

tl::unexpected<Error> short_of_room() {
  return fail(Problem::unavailable,
              "The workers are short of memory for this job's tasks beside those of other jobs; it "
              "goes on when they have room.");
}

// Without a limit of all, nothing is refused.
[[maybe_unused]] void reserve_below_ceiling(MemoryMeter& meter, size_t bytes) {
  const uint64_t limit_of_all = limit_of_all_bytes;
  if (&meter != meter_below_ceiling || exemptions > 0 || limit_of_all == UINT64_MAX) return;
  const uint64_t wanted =
      std::max<int64_t>(meter.held_bytes, 0) + std::min(bytes, 2 * limit_of_all);
  meter.part.set(static_cast<int64_t>(wanted));
  if (wanted <= never_refused_bytes || held_by_all_bytes <= limit_of_all + limit_of_all / 4) return;
  meter.part.set(meter.held_bytes);
  refused_at_bytes = wanted;
  throw Refused();
}

}  // namespace

// A refusal counts even if something caught it, as the work may then have gone on with less.
Result<> below_memory_ceiling(const std::function<void()>& work) {
  MemoryMeter* const outer = std::exchange(meter_below_ceiling, current_meter);
  try {
    work();
  } catch (const Refused&) {  // NOLINT(bugprone-empty-catch): refused_at_bytes tells of it.
  }
  meter_below_ceiling = outer;
  const auto wanted = std::exchange(refused_at_bytes, {});
  if (!wanted) return {};
  return *wanted > limit_of_all_bytes ? too_large(current_meter->limit_bytes) : short_of_room();
}

NoMemoryCeiling::NoMemoryCeiling() {
  ++exemptions;
}

NoMemoryCeiling::~NoMemoryCeiling() {
  --exemptions;
}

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
  if (std::cmp_greater(held_bytes, limit_bytes)) return too_large(limit_bytes);
  if (limit_bytes == UINT64_MAX) return {};  // It only measures.
  part.set(held_bytes);
  const uint64_t limit_of_all = limit_of_all_bytes;
  if (held_by_all_bytes <= limit_of_all) return {};
  // Those that go on hold half of the limit at most, besides the one that is spared.
  const uint64_t small_bytes = limit_of_all / 2 / std::max<uint64_t>(holders, 1);
  if (std::cmp_less_equal(held_bytes, small_bytes) || spared == this) return {};
  MemoryMeter* nobody = nullptr;
  if (this == current_meter && spared.compare_exchange_strong(nobody, this)) return {};
  return short_of_room();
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
  auto* const meter = patchcensus::current_meter;
  if (meter && bytes >= patchcensus::step_bytes) patchcensus::reserve_below_ceiling(*meter, bytes);
  void* block = std::malloc(bytes == 0 ? 1 : bytes);
  if (block == nullptr) throw std::bad_alloc();
  if (meter) meter->held_bytes += static_cast<int64_t>(malloc_usable_size(block));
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
