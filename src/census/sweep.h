// Shares a merge tree among threads, so that none ever waits for another's half.
//
// The areas that nobody has begun lie on one stack. A thread takes the top one and halves it until
// it has a leaf, leaving the other halves there. Whichever thread finishes the second half of an
// area merges the two, and climbs on. So the threads sweep the map side by side, and when the last
// leaf ends, only the merges above that one leaf remain.
#pragma once

#include <array>
#include <condition_variable>
#include <memory>
#include <optional>
#include <thread>
#include <vector>

#include "base/first_error.h"

namespace patchcensus {

// Returns when all have finished. The caller's thread is one of them.
void on_threads(int threads, const auto& work) {
  std::vector<std::jthread> others;
  for (int i = 1; i < threads; ++i) others.emplace_back(work);
  work();
}

template <class Area, class Summary>
class Sweep {
 public:
  explicit Sweep(Area whole) { tasks_.push_back({std::move(whole)}); }

  // Each thread calls this once, with functions that take:
  //   halve   an Area&, and give an optional pair of areas: nothing for a leaf;
  //   survey  a leaf's Area, and give a Result<Summary>;
  //   join    the summaries of two halves, and give the same.
  void work(const auto& halve, const auto& survey, const auto& join) {
    while (auto task = take_task()) {
      while (auto halves = halve(task->area)) {
        const auto fork = std::make_shared<Fork>();
        fork->above = std::move(task->branch);
        push({std::move(halves->second), {fork, 1}});
        task = {std::move(halves->first), {fork, 0}};
      }
      done_halving();
      error_.note(climb(survey(task->area), std::move(task->branch), join));
    }
  }

  // Once the threads have finished.
  [[nodiscard]] Result<Summary> take_whole() {
    TRY(error_.result());
    return std::move(whole_);
  }

 private:
  struct Fork;

  // Where an area's summary is wanted. The whole has no fork above it.
  struct Branch {
    std::shared_ptr<Fork> fork;
    size_t half = 0;
  };
  struct Fork {
    Branch above;
    std::array<Summary, 2> halves;
    std::atomic<int> halves_missing = 2;
  };
  struct Task {
    Area area;
    Branch branch;
  };

  void push(Task task) {
    const std::lock_guard lock(mutex_);
    tasks_.push_back(std::move(task));
    changed_.notify_one();
  }

  // Nothing once no more can come, or after an error.
  std::optional<Task> take_task() {
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [&] { return !tasks_.empty() || threads_halving_ == 0; });
    if (tasks_.empty() || error_.failed()) return std::nullopt;
    ++threads_halving_;
    Task task = std::move(tasks_.back());
    tasks_.pop_back();
    return task;
  }

  void done_halving() {
    const std::lock_guard lock(mutex_);
    if (--threads_halving_ == 0) changed_.notify_all();
  }

  Result<> climb(Result<Summary> of_leaf, Branch branch, const auto& join) {
    TRY_ASSIGN(Summary summary, std::move(of_leaf));
    while (const std::shared_ptr<Fork> fork = std::move(branch.fork)) {
      fork->halves[branch.half] = std::move(summary);
      if (--fork->halves_missing > 0) return {};
      TRY_ASSIGN(summary, join(std::move(fork->halves[0]), std::move(fork->halves[1])));
      branch = std::move(fork->above);
    }
    whole_ = std::move(summary);
    return {};
  }

  std::mutex mutex_;
  std::condition_variable changed_;
  std::vector<Task> tasks_;
  int threads_halving_ = 0;
  FirstError error_;
  Summary whole_;
};

}  // namespace patchcensus
