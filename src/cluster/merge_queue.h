// Lets only so many large merges run at once in one process.
//
// A merge looks at its meter only now and then, and an answer can take thirty times its size once
// it is decoded. Sixteen merges that began together took a control node to twice its limit before
// any of them noticed. So each is given a likely size, and waits until that fits.
#pragma once

#include <cstdint>
#include <deque>
#include <functional>

namespace patchcensus {

// Used from the loop's thread.
class MergeQueue {
 public:
  // To be called when the merge ends or hangs. Further calls do nothing.
  using Leave = std::function<void()>;

  // Those that run are likely to take `room_bytes` together. None may take over `task_bytes`.
  MergeQueue(uint64_t room_bytes, uint64_t task_bytes)
      : room_bytes_(room_bytes), task_bytes_(task_bytes) {}

  // Calls `begin` in the order of coming, or at once if the answers are not large.
  void enter(uint64_t answer_bytes, std::function<void(Leave)> begin);

  [[nodiscard]] bool is_large(uint64_t answer_bytes) const;

 private:
  struct Waiting {
    uint64_t likely_bytes = 0;
    std::function<void(Leave)> begin;
  };

  void let_in();

  uint64_t room_bytes_;
  uint64_t task_bytes_;
  uint64_t taken_bytes_ = 0;
  std::deque<Waiting> waiting_;
};

}  // namespace patchcensus
