// A worker's logic. It takes tasks on every lane, runs leaves on all its cores (sharing.h), and
// leads any number of branches meanwhile. It keeps nothing that anyone would miss.
#pragma once

#include <atomic>
#include <list>

#include "cluster/death_note.h"
#include "cluster/hung_leaves.h"
#include "cluster/lead.h"
#include "cluster/shard_loader.h"
#include "cluster/sharing.h"
#include "cluster/write_check.h"

namespace patchcensus {

struct WorkerSettings {
  std::string name;
  uint32_t number = 0;  // As in Presence.
  uint32_t cores = 1;

  // For how long the store has answered no call of this worker's.
  std::function<Duration()> store_silence = [] { return Duration{}; };

  // Told each stamp that the store must have, from a task or as its control node's newest.
  std::function<void(const std::string& key, bool is_newest)> expect_stamp =
      [](const std::string& /*key*/, bool /*is_newest*/) {};

  // Told why it must take no work although its store has those stamps, or an empty string.
  std::function<void(const std::string& reason)> set_refusal = [](const std::string& /*reason*/) {};

  // If set, asked often while there is work. Once it is true, the process has crashed
  // and has a moment left to tell its leads.
  std::function<bool()> is_crashing;
  std::function<std::optional<std::string>()> job_that_crashed = [] { return std::nullopt; };

  std::function<uint64_t()> memory_bytes = [] { return 0; };  // What this process has in use.
  MemoryBudget memory;

  // With 1, a thread of that user's no longer counts against any limit. With -1, it does again.
  std::function<void(const std::string&, int)> count_waiting_thread = [](const auto&, int) {};

  // Told again and again of a user who has tasks of over three jobs here for each core.
  std::function<void(const std::string&)> on_busy_user = [](const std::string& /*user*/) {};

  // From then on, the threads that work for this account have a low priority.
  std::function<void(const std::string&)> lower_priority_of = [](const std::string& /*account*/) {};

  // While this is true it starts no leaf, since earlier answers take too much of its memory.
  std::function<bool()> is_behind_with_sending = [] { return false; };

  // Told that RLIMIT_DATA left no room for a leaf although the budget had plenty. That limit
  // counts the gaps that earlier tasks left in the heap, which only a new process is rid of.
  std::function<void()> on_heap_in_pieces = [] {};

  // See death_note.h. Keeping a note replaces the one before.
  std::function<uint64_t()> kernel_kills = [] { return 0; };  // For lack of memory, so far.
  std::function<bool()> exhausts_its_machine = [] { return false; };
  std::string last_lifes_note;
  std::function<void(const std::string&)> keep_note = [](const std::string& /*note*/) {};
};

class Worker final : public EngineListener {
 public:
  // For its leaves, its leads' merges, and the shard loader.
  static constexpr int offload_threads_per_core = most_leaves_per_core + 2;

  Worker(Runtime& runtime, WorkerSettings settings);

  // Hands back all that it holds, and takes no more unless it comes back.
  void leave();
  void come_back();

  // While the store's folder is away. A query writes nothing, and the cache may have what it needs.
  void leave_but_for_queries();

  // Leaves for good, but first finishes the leaves that it runs and the queries that it leads.
  // A second call hands those back too.
  void drain(std::function<void()> done);

  // Whether it holds a task, or did a moment ago. Any thread may ask.
  [[nodiscard]] bool has_tasks() const { return runtime_.loop.now() < has_tasks_until_.load(); }

  void on_lane_up(Lane lane) override;
  void on_lane_down(Lane lane) override;
  void on_message(Lane lane, std::string bytes) override;

 private:
  // A leaf has no place among running_leaves_ while it hangs. Nor has that of a small query while
  // it waits for the store, or cold pieces would keep warm ones from idle cores. Any other leaf
  // keeps its place then, for the sake of its memory, but queries may pass it.
  struct LeafPlace {
    std::optional<std::list<Order>::iterator> running;
    bool is_fetching = false;  // It waits for the store.
  };

  struct Held {
    Lane lane = 0;
    Task task;
    Instant came;
    bool may_start = false;
    Instant confirmed = came;  // When its lead last said that it wants it.
    Instant heartbeat_due;
    std::shared_ptr<LeafWatch> watch;       // For a leaf that has begun.
    std::shared_ptr<Lead> lead;             // For a branch.
    std::shared_ptr<HangWatch::Step> step;  // That leaf's.
    Instant began = came;                   // That leaf.
    Instant life_reported = came;
    uint32_t hangs = 0;         // How often it has been begun again here.
    bool is_put_aside = false;  // A branch that waits for memory (lead_room.h).
    uint64_t lead_bytes = 0;    // The most that its lead is known to have held while it waited.
    std::shared_ptr<const Outcome> passes_so_far;  // As in Lead.
    Effort effort_so_far;
    std::shared_ptr<LeafPlace> place;
    std::shared_ptr<const TaskScope> scope;  // Has the attachment, once the task has begun.

    [[nodiscard]] std::shared_ptr<const TaskScope> share_scope();
    [[nodiscard]] bool is_for(const std::string& lead_address, const Ticket& ticket) const {
      return task.reply_to == lead_address && task.ticket == ticket;
    }
  };
  using Holdings = std::list<Held>;

  // worker.cpp
  [[nodiscard]] bool refuses(const Order& order) const {
    return leaving_ && !(takes_queries_ && order.form != OrderForm::job);
  }
  void announce();
  void send_presence(Lane lane);
  void hand_back_if(const std::function<bool(const Held&)>& condition);
  void on_assignment(const Assignment& assignment);
  void note_busy_users() const;
  void drop_tasks_of_dead_leads();
  void give_back_underpriced_tasks();
  void plan_tick();
  void tick();
  void carry_on();
  void start_if_it_may(Held& held);
  [[nodiscard]] Duration silence_of(const Held& held) const;
  [[nodiscard]] bool hangs(const Held& held) const {
    return silence_of(held) > (held.step ? held.step->limit : timing::stuck_limit);
  }
  void begin_hung_tasks_again();
  [[nodiscard]] bool keeps_away(const Order& order) const {
    return hung_leaves_.keeps_away(order, runtime_.loop.now());
  }
  [[nodiscard]] bool gives_back_for_hung_reads(const Held& held);
  void release_if(const std::function<bool(const Held&)>& condition);

  // worker_intake.cpp
  void on_decision(const Decision& decision);
  [[nodiscard]] bool has_room_for_body(const Held& held) const;
  void on_body(TaskBody& body);
  void on_task(Lane lane, Task task);
  void let_other_users_pass(const Held& started);
  [[nodiscard]] bool has_core_for_spare(const Order& order) const;
  [[nodiscard]] uint32_t load_like(const Order& order) const;
  [[nodiscard]] Held* find(const Task& task);
  [[nodiscard]] bool is_mostly_idle(size_t leaves) const { return 2 * leaves < settings_.cores; }

  // worker_reports.cpp
  [[nodiscard]] bool would_be_blamed(const Held& held) const;
  void note_jobs_computing();
  void update_death_note();
  void report_crash();
  void send_heartbeat(Held& held);
  [[nodiscard]] Lane lane_for_answer(const Held& held, size_t size_bytes) const;
  void report(const Held& held, Result<Product> outcome);

  // worker_leads.cpp
  void start_lead(Held& held);
  [[nodiscard]] std::vector<std::pair<Held*, bool>> leads_and_whether_they_fit();
  bool put_leads_aside();
  void resume_leads();

  // worker_leaves.cpp
  void start_leaf_if_it_may(Held& held);
  void run_leaf(Held& held);
  [[nodiscard]] bool has_turn_here(const Order& order) const;
  [[nodiscard]] bool may_wait_for_store(const Order& order, bool is_waiting);
  [[nodiscard]] bool only_waits_for_store(const Held& held) const;
  void on_store_wait(LeafPlace& place, const Order& order, bool is_waiting);
  void end_fetching(LeafPlace& place, const Order& order);
  void take_place(LeafPlace& place, const Order& order);
  void leave_place(LeafPlace& place, const Order& order);
  [[nodiscard]] bool awaits_memory(const Order& order) const;
  [[nodiscard]] tl::unexpected<Error> on_leaf_stopped(const std::string& job_id, bool has_run_alone,
                                                      bool has_met_data_limit);
  void forget_stopped_jobs();

  Runtime& runtime_;
  WorkerSettings settings_;
  Leads leads_;
  ShardLoader loader_;
  WriteCheck write_check_{runtime_, {[this] { carry_on(); }, settings_.set_refusal}};
  PoolShare share_;
  uint64_t news_checksum_ = 0;
  Holdings held_;
  std::list<Order>
      running_leaves_;  // Even those that have been called off, but none that has hung.
  std::set<const Order*> fetching_in_place_;  // Among running_leaves_.
  std::array<std::atomic<uint32_t>, 2>
      waits_of_queries_{};  // By urgency. Leaves' threads count them.
  uint64_t leaves_begun_ = 0;
  HungLeaves hung_leaves_;
  std::set<std::string> jobs_computing_;

  // Their leaves had to make room for a spared task. Started again before it ends, they would only
  // take its processor time and be stopped once more.
  std::set<std::string> jobs_awaiting_memory_;

  // Each has had a leaf stopped for lack of room, and none done since.
  struct StoppedJob {
    Instant when;
    uint32_t times_by_gaps = 0;  // By RLIMIT_DATA, beside leaves that held little.
  };
  std::map<std::string, StoppedJob> stopped_jobs_;

  Instant tick_due_ = Instant::max();
  bool leaving_ = false;
  bool takes_queries_ = false;  // Although it is leaving.
  bool is_draining_ = false;
  std::function<void()> when_drained_;
  bool is_over_budget_ = false;  // Its memory, as of the last tick.
  std::string death_note_;
  std::vector<UnsentMessage> unsent_;  // From its last life, until their lanes are up.
  Instant idle_since_;
  std::atomic<Instant> has_tasks_until_{Instant::min()};
};

}  // namespace patchcensus
