#include "cluster/merge_queue.h"

#include <algorithm>
#include <memory>
#include <utility>

namespace patchcensus {
namespace {

// Measured for regions with 250 classes, whose tables of neighbours are nearly all small numbers.
constexpr uint64_t decoded_bytes_per_byte = 32;

// A control node runs 64 jobs at once, so its small merges together are as one large one.
constexpr uint64_t small_merges_per_task = 64;

}  // namespace

bool MergeQueue::is_large(uint64_t answer_bytes) const {
  return decoded_bytes_per_byte * answer_bytes > task_bytes_ / small_merges_per_task;
}

void MergeQueue::enter(uint64_t answer_bytes, std::function<void(Leave)> begin) {
  if (!is_large(answer_bytes)) return begin([] {});
  waiting_.push_back(
      {std::min(decoded_bytes_per_byte * answer_bytes, task_bytes_), std::move(begin)});
  let_in();
}

void MergeQueue::let_in() {
  while (!waiting_.empty() &&
         (taken_bytes_ == 0 || taken_bytes_ + waiting_.front().likely_bytes <= room_bytes_)) {
    const Waiting next = std::move(waiting_.front());
    waiting_.pop_front();
    taken_bytes_ += next.likely_bytes;
    next.begin([this, bytes = std::make_shared<uint64_t>(next.likely_bytes)] {
      taken_bytes_ -= std::exchange(*bytes, 0);
      let_in();
    });
  }
}

}  // namespace patchcensus
