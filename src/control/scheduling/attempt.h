// One go at one job on this node: compute, see that all of the output is in the live store, and
// only then end the job. It needs proof (control/proof/proof.h) before its workers write, and
// before it ends.
#pragma once

#include <memory>
#include <optional>

#include "base/working_for.h"
#include "control/context.h"
#include "control/indexes/listing.h"
#include "control/result_file.h"
#include "packed/manifest.h"
#include "store/circuit_breaker.h"

namespace patchcensus {

class PlacedSets;

// Destroying it abandons the attempt. What is already on its way to the ledger may still commit.
class Attempt : public std::enable_shared_from_this<Attempt> {
 public:
  Attempt(Context& context, Gate& store_gate, Stored<JobRecord> job);

  void start();
  void stop();

  // An index job goes on with its other maps, if one has been deleted or replaced.
  void stop_index_of_lost_map();

  // It is moot once the job's record is no longer at this revision.
  [[nodiscard]] Revision fence() const { return job_.revision; }
  [[nodiscard]] Activity activity() const;
  [[nodiscard]] uint64_t work_done() const;
  [[nodiscard]] Duration age() const { return context_.loop.now() - started_; }

  // For how long the store has been refusing this node what the job needs, or a step has been
  // overdue.
  [[nodiscard]] Duration stuck_for() const;

  // Whether its present step reads what only this job needs, such as its map. Every job needs proof
  // and a place for its result.
  [[nodiscard]] bool is_reading_own_input() const {
    return computing_ || is_loading_request_ || !last_stray_.empty();
  }

  [[nodiscard]] bool is_automatic() const { return job_.record.is_automatic(); }

  // Its result has been written, and it waits only for the proof and the ledger.
  [[nodiscard]] bool is_ending() const { return is_ending_; }

 private:
  static constexpr Duration store_retry_pause = std::chrono::milliseconds(100);

  [[nodiscard]] Duration silence() const;
  [[nodiscard]] bool seems_to_hang() const;
  [[nodiscard]] Duration overdue_for() const;
  void begin();
  void load_request();
  void judge_again();
  [[nodiscard]] Order order() const;

  // Whether the store was merely unavailable. If so, `step` is called again after a pause.
  template <class T>
  bool retries(const Result<T>& outcome, void (Attempt::*step)());

  template <class Work, class Then>
  void call_store(const Work& work, Then then);

  void compute();
  void on_outcome(Result<Outcome> outcome);
  void offer_for_a_recheck(const Outcome& outcome);
  void save();
  void prove_saved();
  void prove_map_saved();
  void on_saved(const Result<Manifest>& saved);
  void on_stray(const Error& error);
  [[nodiscard]] MapRecord imported_map(const Manifest& manifest) const;
  void on_failure(const Error& error);
  void end_as_failed(const Error& error);
  void end_import(const MapRecord& map, const std::shared_ptr<const Manifest>& manifest);
  void end(const std::function<Transaction()>& plan);
  void try_to_end(Transaction ending, const std::function<void()>& again);

  // attempt_at_indexes.cpp
  void look_at_listed_indexes();
  void build_next_index();
  void place_next_set();
  void on_unfit_set(const DeclaredSet& set, const Error& cause);
  void forget_set(const DeclaredSet& set);
  [[nodiscard]] Order order_of_index() const;
  [[nodiscard]] bool has_index_lost_a_map() const;
  void on_index_failed(const Error& error);
  void measure_index();
  void list_index(const ListedIndex& index);
  void change_maps(Transaction change, const std::function<void()>& then,
                   const std::function<void()>& again);
  void on_listed(const ListedIndex& index);

  // A callback that does nothing once this attempt is gone.
  template <class Then>
  auto while_alive(const Then& then) {
    return [weak = weak_from_this(), then](auto&&... values) {
      if (const auto self = weak.lock()) then(std::forward<decltype(values)>(values)...);
    };
  }

  // How far an index job has come in this attempt.
  struct Indexes {
    bool has_looked = false;
    std::set<std::string> faulty;           // Listed folders that the store lacks in part.
    IndexBuild build;                       // The present one.
    size_t lacking = 0;                     // With that one.
    std::vector<std::string> keys_of_sets;  // Of that one's, as far as they are placed.
    std::shared_ptr<PlacedSets> placed_sets;
    std::set<uint64_t> tried_once;  // These two by IndexBuild::id.
    std::set<uint64_t> over;        // Listed, or given up.
    std::optional<Error> failure;   // The first.
    uint64_t cells = 0;             // Of those that were listed.
    double core_seconds = 0;
    Json report = Json::array();
  };

  Context& context_;
  Gate& store_gate_;
  Stored<JobRecord> job_;
  std::string request_;  // All of it, once a long one has been loaded.
  std::string name_;
  std::vector<std::vector<Derived>> derived_;  // As its order has them.
  std::string stamp_;                          // From the last proof.
  Instant started_;
  bool is_loading_request_ = false;
  bool computing_ = false;
  bool is_ending_ = false;
  bool has_old_stamp_ = false;  // From before this computation was due.
  bool has_met_damage_ = false;
  bool doubts_workers_ = false;  // Their writes may not arrive. See cluster/write_check.h.
  bool needs_usual_leaves_ = false;
  FailureCount spoilt_results_;
  std::shared_ptr<const Outcome> result_;
  uint32_t strays_ = 0;
  std::string last_stray_;  // Once there have been so many that the job counts as waiting.
  std::optional<Instant> waiting_since_;  // For a proof, or for the job's request.
  std::optional<Instant> stuck_since_;
  std::string stuck_on_;
  Indexes indexes_;
};

template <class Work, class Then>
void Attempt::call_store(const Work& work, Then then) {
  // It may wait long for its place. If the calls of dropped attempts were still made on a store
  // that hangs, no live attempt would get to make its own, and so to notice that.
  const auto unless_dropped = [weak = weak_from_this(), work]() -> decltype(work()) {
    if (weak.expired()) return fail(Problem::failed, "The attempt was dropped.");
    return work();
  };
  store_gate_.offload(job_.record.user, for_job(job_.record.id, unless_dropped), while_alive(then));
}

template <class T>
bool Attempt::retries(const Result<T>& outcome, void (Attempt::*step)()) {
  waiting_since_.reset();
  if (outcome || !is_outage(outcome.error())) {
    stuck_since_.reset();
    stuck_on_.clear();
    return false;
  }
  if (!stuck_since_) stuck_since_ = context_.loop.now();
  stuck_on_ = outcome.error().message;
  context_.loop.after(store_retry_pause, while_alive([this, step] { (this->*step)(); }));
  return true;
}

}  // namespace patchcensus
