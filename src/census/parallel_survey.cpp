#include "census/parallel_survey.h"

#include <condition_variable>
#include <thread>

#include "base/first_error.h"
#include "census/halve.h"

namespace patchcensus {
namespace {

// A thread takes a whole pack, so that two do not fetch the same. Towards the end of the map it
// takes less, so that all finish together.
constexpr uint64_t pack_sized_cells = 1 << 24;
constexpr uint64_t least_leaves_left_per_thread = 3;

struct Fork;

// Where a region's summary is wanted. The whole landscape has no fork above it.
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
  Rect region;
  Branch branch;
};

class TaskStack {
 public:
  void push(Task task) {
    const std::lock_guard lock(mutex_);
    tasks_.push_back(std::move(task));
    changed_.notify_one();
  }

  // Nothing once no more can come. Whoever takes a task calls done_halving() when it has a leaf.
  std::optional<Task> take() {
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [&] { return !tasks_.empty() || threads_halving_ == 0; });
    if (tasks_.empty()) return std::nullopt;
    ++threads_halving_;
    Task task = std::move(tasks_.back());
    tasks_.pop_back();
    return task;
  }

  void done_halving() {
    const std::lock_guard lock(mutex_);
    if (--threads_halving_ == 0) changed_.notify_all();
  }

 private:
  std::mutex mutex_;
  std::condition_variable changed_;
  std::vector<Task> tasks_;
  int threads_halving_ = 0;
};

class ParallelSurvey {
 public:
  ParallelSurvey(const CellSource& source, const Job& job, int threads, const SurveyHooks& hooks)
      : source_(source),
        job_(job),
        hooks_(hooks),
        least_leaves_left_(least_leaves_left_per_thread * threads) {
    const Rect bounds = job.frame(source.info()).bounds;
    cells_left_ = bounds.cell_count();
    tasks_.push({bounds});
  }

  // Each thread also measures the outlines that it has counted, which takes as long as a leaf.
  void work() {
    Surveyor surveyor(source_, job_, hooks_);
    while (!error_.failed()) {
      auto task = tasks_.take();
      if (!task) break;
      descend(surveyor, *task);
      tasks_.done_halving();
      error_.note(survey_and_climb(surveyor, std::move(*task)));
    }
    const Totals own = surveyor.take_totals();
    const std::lock_guard lock(totals_mutex_);
    totals_ += own;
  }

  // Once the threads have finished.
  Result<Totals> take_totals() {
    TRY(error_.result());
    return std::move(totals_);
  }

 private:
  void descend(const Surveyor& surveyor, Task& task) {
    const uint64_t leaf_cells = std::min(pack_sized_cells, cells_left_ / least_leaves_left_);
    for (;;) {
      const Rect region = task.region;
      const auto halves = halve(region, source_.chunk_shape());
      if (!halves || region.cell_count() <= leaf_cells || surveyor.uniform_code(region) ||
          surveyor.graph_for(region)) {
        cells_left_ -= region.cell_count();
        return;
      }
      const auto fork = std::make_shared<Fork>();
      fork->above = std::move(task.branch);
      tasks_.push({halves->second, {fork, 1}});
      task = {halves->first, {fork, 0}};
    }
  }

  static Result<> survey_and_climb(Surveyor& surveyor, Task leaf) {
    TRY_ASSIGN(Summary summary, surveyor.survey(leaf.region));
    Branch branch = std::move(leaf.branch);
    while (const std::shared_ptr<Fork> fork = std::move(branch.fork)) {
      fork->halves[branch.half] = std::move(summary);
      if (--fork->halves_missing > 0) break;
      TRY_ASSIGN(summary, surveyor.join(fork->halves[0], fork->halves[1]));
      branch = std::move(fork->above);
    }
    return {};
  }

  const CellSource& source_;
  const Job& job_;
  const SurveyHooks& hooks_;
  uint64_t least_leaves_left_;
  std::atomic<uint64_t> cells_left_;  // In no leaf yet.
  TaskStack tasks_;
  FirstError error_;
  std::mutex totals_mutex_;
  Totals totals_;
};

}  // namespace

Result<Totals> survey_in_parallel(const CellSource& source, const Job& job, int threads,
                                  const SurveyHooks& hooks) {
  ParallelSurvey survey(source, job, threads, hooks);
  std::vector<std::jthread> others;
  for (int i = 1; i < threads; ++i) others.emplace_back([&] { survey.work(); });
  survey.work();
  others.clear();
  return survey.take_totals();
}

}  // namespace patchcensus
