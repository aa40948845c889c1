// Sees one branch of a job through: sends out its parts, watches them, and combines their answers.
// A worker that gets a large branch runs one, and a control node runs one for the root.
#pragma once

#include "analyses/workloads.h"
#include "cluster/merge_queue.h"
#include "cluster/messages.h"
#include "cluster/slot.h"
#include "engine/engine.h"

namespace patchcensus {

// What all the logic in one process shares.
struct Runtime {
  Loop& loop;
  Engine& engine;
  Workloads& workloads;
  std::string address;  // New each time the process starts, so nothing old can reach it.

  HangWatch steps{loop};  // All that may read the store is offloaded through this.

  // Merges that run get one half of the limit on memory, and those that wait for answers the other.
  MergeQueue merges{limit_of_all_tasks_bytes() / 2, workloads.task_memory_bytes()};

  // On any thread. A benchmark that has too few cores puts recorded answers in its place.
  std::function<Result<Product>(const Task&, const TaskScope&, LeafWatch&)> run_leaf =
      [&all = workloads](const Task& task, const TaskScope& scope, LeafWatch& watch) {
        return all.run_leaf(task.order, task.plan, scope, watch);
      };

  std::set<Lane> lanes_up;
  Dispatcher dispatcher{loop};
  uint32_t calm_roots = 0;  // So far.

  // For a driver: as in Runner, and as in ClusterStore::is_away.
  std::function<void(const std::string& job_id)> on_store_wait;
  std::function<bool()> is_store_away = [] { return false; };

  // The key of a control node's newest stamp in the store, or an empty string.
  std::function<std::string()> newest_stamp = [] { return ""; };

  // On a control node: calls `then` once its store is shown to be the live one, or else never.
  std::function<void(std::function<void()> then)> once_store_is_proven = [](const auto& then) {
    then();
  };
};

// Destroying it calls the branch off: its workers are told at their next heartbeat.
class Lead : public std::enable_shared_from_this<Lead> {
 public:
  using Done = std::function<void(Result<Product>)>;

  // Without a branch, it leads the whole job.
  Lead(Runtime& runtime, Lane lane, uint64_t id, Order order, PlanSettings plan,
       std::optional<Branch> branch, Done done);

  // `done` is called once, later. The scope is that of the branch's task.
  void start(std::shared_ptr<const TaskScope> scope);

  // Others then make room for it in memory. Requires: it has not been started.
  void go_first() { answers_meter_.goes_first = meter_->goes_first = true; }

  [[nodiscard]] bool on_heartbeat(const Heartbeat& heartbeat);
  void on_report(Message& message);  // A PartAnswer, a Failure or a HandBack.

  void set_pools(std::shared_ptr<const LivePools> pools);
  [[nodiscard]] LivePools pools_for(uint32_t part) const;

  [[nodiscard]] uint64_t cells_done() const;
  [[nodiscard]] uint64_t stored_bytes() const { return effort_.stored_bytes + unanswered_bytes(); }
  [[nodiscard]] uint64_t cells_in_all() const;
  [[nodiscard]] std::string waiting_for() const;
  [[nodiscard]] Duration longest_leaf() const;  // As in Heartbeat.
  [[nodiscard]] bool waits_only_for_store() const;
  [[nodiscard]] std::vector<PartRecord> timeline() const;

  [[nodiscard]] bool is_computing() const { return step_ != nullptr; }

  // Of the step of its own that is under way.
  [[nodiscard]] Duration processor_time() const {
    return step_ ? step_->processor_time() : Duration{};
  }

  // What it holds while it waits for its parts. Zero while it has a step of its own to do.
  [[nodiscard]] uint64_t waiting_bytes() const;

  // Frees its polygons while it waits, and reads them again to merge. Says whether it had any.
  [[nodiscard]] bool release_polygons();

  // For how long the step of its own that is under way has given no sign of life.
  [[nodiscard]] Duration silence() const {
    return step_ ? runtime_.steps.silence_of(*step_) : Duration{};
  }

  // Since when a step of its own has been failing, if one is.
  [[nodiscard]] std::optional<Instant> stuck_since() const { return stuck_since_; }

  // Whether it failed because a part did, time after time, and not for a reason of its own.
  [[nodiscard]] bool has_given_up() const {
    return std::ranges::any_of(slots_,
                               [](const Slot& slot) { return slot.hopeless().has_value(); });
  }

  // Null until the parts are published, and after release_polygons.
  [[nodiscard]] std::shared_ptr<const Workload> workload() const { return layout_.workload; }

  // A lead of all_leaves adds its pass to this. If that asks for another, it answers with no bytes.
  std::shared_ptr<const Outcome> passes_so_far;

  uint32_t turn = 0;  // As in Task. A root chooses its own.

 private:
  struct Layout {
    std::shared_ptr<const Workload> workload;
    Rect bounds;
    std::vector<Part> parts;
    std::vector<std::string> attachments;
    bool needs_cache = false;
    std::shared_ptr<EarlyMerge> early;           // May be null.
    bool passes_on = false;                      // Its one part's answer is its own.
    std::map<size_t, std::string> idle_answers;  // By part. Those need no task.
    Effort effort;                               // Of finding all this.
  };

  template <class Work, class Then>
  void compute(uint64_t answer_bytes, const Work& work, const Then& then);
  template <class Work, class Then>
  void persist(uint64_t answer_bytes, const Work& work, const Then& then, uint32_t tries = 1,
               const FailureCount& failures = {});
  [[nodiscard]] bool hand_over_query();
  [[nodiscard]] static Result<Layout> lay_out(std::shared_ptr<const Workload> workload,
                                              const Order& order, const PlanSettings& plan,
                                              const std::optional<Branch>& branch);
  void publish_parts(Layout layout);
  void tick();
  void review(uint32_t part, Instant now, Duration lag);
  [[nodiscard]] size_t task_count() const { return slots_.size() - layout_.idle_answers.size(); }
  [[nodiscard]] Task task_for(uint32_t part, size_t most_body_bytes) const;
  void send_if_wanted(uint32_t part);
  [[nodiscard]] bool is_query() const { return order_.form != OrderForm::job; }
  [[nodiscard]] Candidates find_candidates(uint32_t part) const;
  [[nodiscard]] Dispatcher::Wish wish_for(uint32_t part);
  void stand_in_line(uint32_t part, const Dispatcher::Wish& wish);
  [[nodiscard]] Lane lane_for_hedge() const;
  void send_body(const std::string& worker, const Ticket& ticket);
  void on_answer(PartAnswer& answer);
  void update_sibling_times();
  void tell_of_store_wait() const;
  void merge_what_is_ready();
  void combine();
  void merge_arrivals();
  void give_up_early_merge();
  [[nodiscard]] uint64_t bytes_of_answers(size_t end) const;
  void on_merged(Product product);
  void finish(Result<Product> outcome);
  [[nodiscard]] uint64_t unanswered_bytes() const;
  [[nodiscard]] bool stops_for_lack_of_room();
  [[nodiscard]] uint64_t cells_of(size_t part) const;

  Runtime& runtime_;
  Lane lane_;
  uint64_t id_;
  Order order_;
  PlanSettings plan_;
  std::optional<Branch> branch_;
  std::shared_ptr<const TaskScope> scope_;  // Null for a root.
  Done done_;

  std::shared_ptr<const LivePools> pools_ = std::make_shared<LivePools>();
  std::map<uint32_t, Candidates> candidates_;  // By part. They are found when they are needed.
  Layout layout_;
  std::vector<Slot> slots_;
  std::vector<Instant>
      choose_at_;  // By part. Until then it stands in line, and no review sends it.
  std::shared_ptr<std::vector<std::string>> answers_;  // Steps read those that have come.
  size_t parts_merged_ = 0;                            // By the early merge.
  int64_t bytes_before_merging_ = 0;                   // On `meter_`.
  std::vector<PartRecord> records_;
  Effort effort_;
  MemoryMeter answers_meter_;
  std::shared_ptr<MemoryMeter> meter_;  // Of its own steps, which run one at a time.
  bool waits_to_merge_ = false;
  bool is_busy_meanwhile_ = false;  // With Workload::step_beside_the_parts.
  std::string own_wait_;
  std::set<std::string> killed_workers_;  // By a query.
  std::optional<Instant> stuck_since_;
  std::shared_ptr<HangWatch::Step> step_;

  Instant started_;
  Instant tick_due_;
  Duration likely_time_{};                                      // As in Task.
  std::shared_ptr<Instant> due_ = std::make_shared<Instant>();  // As in Dispatcher::Wish.
  std::vector<Duration> run_times_;                             // One for each answer so far.
  std::optional<SiblingTimes> sibling_times_;
};

// The leads of one process.
class Leads {
 public:
  explicit Leads(Runtime& runtime) : runtime_(runtime) {}

  // The lead lasts as long as the caller keeps it.
  [[nodiscard]] std::shared_ptr<Lead> start(Lane lane, const Order& order, const PlanSettings& plan,
                                            const std::optional<Branch>& branch, Lead::Done done,
                                            std::shared_ptr<const LivePools> pools = nullptr,
                                            std::shared_ptr<const TaskScope> scope = nullptr,
                                            bool goes_first = false);

  // Passes on a message from a worker to its lead, and ignores any other.
  void deliver(Lane lane, Message& message);

 private:
  void count_damage(Message& message);

  Runtime& runtime_;
  std::map<std::string, FailureCount> damage_;  // By the sentence, which names the object.
  uint64_t next_id_ = 1;
  std::map<uint64_t, std::weak_ptr<Lead>> leads_;
};

}  // namespace patchcensus
