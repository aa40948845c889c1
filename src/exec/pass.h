// One pass of an analysis over the merge tree, described once for both executors.
//
//     summary(rect) = rect is a leaf ? leaf(rect) : join(summary of each half)
//
// The summary holds only what neighbours need, and climbs the tree. Whatever is final, such as the
// totals of closed patches, stays with the Reducer that found it and is added up at the end. The
// cluster gives a reducer to each task, and sends its answer on as bytes. `run` gives one to each
// thread, and never encodes anything.
#pragma once

#include <mutex>

#include "base/first_error.h"
#include "base/in_parallel.h"
#include "exec/local_cuts.h"
#include "exec/merge_parts.h"
#include "exec/workload.h"

namespace patchcensus {

// For one thread at a time. An Answer has a member `summary`, and all its others are final results.
template <class Answer>
class Reducer {
 public:
  using Summary = decltype(Answer::summary);

  virtual ~Reducer() = default;

  [[nodiscard]] virtual Result<Summary> leaf(const Rect& rect) = 0;

  // Requires: `first` lies directly west or north of `second`.
  [[nodiscard]] virtual Result<Summary> join(Summary first, Summary second) = 0;

  // Takes over the final results of another reducer.
  [[nodiscard]] virtual Result<> add(Answer other) = 0;

  // All its final results, with this summary. It is called once, last.
  [[nodiscard]] virtual Result<Answer> take(Summary summary) = 0;

  [[nodiscard]] virtual uint64_t tiles_labeled() const { return 0; }
};

// A workload that one machine can run too.
class LocalWorkload : public Workload {
 public:
  [[nodiscard]] virtual LocalCuts local_cuts(int threads) const = 0;

  // What a progress bar calls it.
  [[nodiscard]] virtual const char* activity() const { return "Labeling"; }

  // Memory follows the threads and the map's rim.
  [[nodiscard]] virtual Result<Outcome> run_locally(int threads, LeafWatch& watch) const = 0;
};

template <class Answer>
class Pass : public LocalWorkload {
 public:
  using Summary = typename Reducer<Answer>::Summary;

  Result<Product> run_leaf(const Rect& rect, LeafWatch& watch) const final {
    const auto reducer = make_reducer(watch);
    TRY_ASSIGN(Summary summary, reducer->leaf(rect));
    return product_of(*reducer, std::move(summary));
  }

  Result<Product> combine(const std::vector<Part>& parts,
                          const std::vector<std::string>& answers) const final {
    AnswerMerge merge(*this, parts);
    for (size_t part = 0; part < parts.size(); ++part) TRY(merge.add(part, answers[part]));
    return merge.finish();
  }

  [[nodiscard]] std::unique_ptr<EarlyMerge> merge_early(
      const std::vector<Part>& parts) const final {
    return stores_while_merging() ? nullptr : std::make_unique<AnswerMerge>(*this, parts);
  }

  Result<Outcome> conclude(const std::string& answer) const final {
    return decode(bounds(), answer).and_then(std::bind_front(&Pass::finish, this));
  }

  Result<Outcome> run_locally(int threads, LeafWatch& watch) const final {
    return reduce_locally(threads, watch).and_then(std::bind_front(&Pass::finish, this));
  }

  // The local executor. It is one lead whose parts are all the leaves, and threads are its workers.
  [[nodiscard]] Result<Answer> reduce_locally(int threads, LeafWatch& watch) const {
    Tree tree(*this, cut_for_threads(local_cuts(threads), threads));
    TRY(prepare(tree.parts));
    const auto all = make_reducer(watch);
    std::mutex mutex;
    FirstError error;
    const auto work = [&](const auto& next) -> Result<> {
      const auto reducer = make_reducer(watch);
      for (auto part = next(); part && !error.failed(); part = next()) {
        TRY_ASSIGN(Summary summary, reducer->leaf(tree.parts[*part].branch.rect));
        TRY(tree.add(*part, std::move(summary), *reducer));
      }
      TRY_ASSIGN(Answer own, reducer->take({}));
      const std::lock_guard lock(mutex);
      return all->add(std::move(own));
    };
    in_parallel(threads, tree.parts.size(), [&](const auto& next) { error.note(work(next)); });
    TRY(error.result());
    TRY_ASSIGN(Summary whole, tree.finish());
    return all->take(std::move(whole));
  }

 protected:
  // The part of the map that the pass covers.
  [[nodiscard]] virtual Rect bounds() const = 0;

  // Requires: the pass and `watch` outlive it.
  [[nodiscard]] virtual std::unique_ptr<Reducer<Answer>> make_reducer(LeafWatch& watch) const = 0;

  [[nodiscard]] virtual std::string encode(const Answer& answer) const = 0;

  // Fails unless the bytes are a sound answer for `rect`.
  [[nodiscard]] virtual Result<Answer> decode(const Rect& rect, std::string_view bytes) const = 0;

  // From the answer for the whole of the bounds.
  [[nodiscard]] virtual Result<Outcome> finish(Answer whole) const = 0;

  // If so, a lead merges its parts in a fixed order, so that every attempt stores the same parts of
  // the job's outputs.
  [[nodiscard]] virtual bool stores_while_merging() const { return true; }

  // For a pass that a later one retraces from the top down: each lead's parts, and their summaries.
  [[nodiscard]] virtual bool keeps_summaries() const { return false; }
  [[nodiscard]] virtual Result<> keep(const std::vector<Part>& /*parts*/,
                                      const std::vector<Summary>& /*summaries*/) const {
    return {};
  }

 private:
  // The summaries of one lead's parts.
  class Tree {
   public:
    Tree(const Pass& pass, std::vector<Part> all)
        : parts(std::move(all)),
          pass_(pass),
          tree_(parts),
          kept_(pass.keeps_summaries() && parts.size() > 1 ? parts.size() : 0) {}

    Result<> add(size_t part, Summary summary, Reducer<Answer>& reducer) {
      if (!kept_.empty()) kept_[part] = summary;
      return tree_.add(part, std::move(summary), std::bind_front(&Reducer<Answer>::join, &reducer));
    }

    Result<Summary> finish() {
      if (!kept_.empty()) TRY(pass_.keep(parts, kept_));
      return tree_.take_whole();
    }

    const std::vector<Part> parts;

   private:
    const Pass& pass_;
    PartTree<Summary> tree_;
    std::vector<Summary> kept_;
  };

  class AnswerMerge final : public EarlyMerge {
   public:
    AnswerMerge(const Pass& pass, const std::vector<Part>& parts)
        : pass_(pass), tree_(pass, parts), reducer_(pass.make_reducer(unwatched_)) {}

    Result<> add(size_t part, std::string_view bytes) override {
      show_life();
      const Rect rect = intersect(tree_.parts[part].branch.rect, pass_.bounds());
      TRY_ASSIGN(Answer answer, pass_.decode(rect, bytes));
      Summary summary = std::exchange(answer.summary, {});
      TRY(reducer_->add(std::move(answer)));
      return tree_.add(part, std::move(summary), *reducer_);
    }

    Result<Product> finish() override {
      TRY_ASSIGN(Summary whole, tree_.finish());
      return pass_.product_of(*reducer_, std::move(whole));
    }

   private:
    const Pass& pass_;
    Tree tree_;
    LeafWatch unwatched_;
    std::unique_ptr<Reducer<Answer>> reducer_;
  };

  Result<Product> product_of(Reducer<Answer>& reducer, Summary summary) const {
    TRY_ASSIGN(const Answer answer, reducer.take(std::move(summary)));
    return Product{encode(answer), {.tiles = reducer.tiles_labeled()}};
  }
};

}  // namespace patchcensus
