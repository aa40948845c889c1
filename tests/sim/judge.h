// Holds a run to the promises.
//
// It sees every commit and every removal as it happens, so a fault is caught at its first step and
// not only if some client happens to look. What clients are told is held against that record.
#pragma once

#include <set>

#include "ledger/live_records.h"
#include "sim/requests.h"
#include "sim/scenario.h"
#include "sim/store_link.h"

namespace patchcensus::sim {

class Judge {
 public:
  Judge(World& world, const Scenario& scenario, MemoryStore& objects)
      : world_(world), scenario_(scenario), objects_(objects) {}

  // What the clients and the faults do.
  Request& enter(Request request);
  void on_cancel_sent(const std::string& job_id) { jobs_.at(job_id).cancel_sent = true; }
  void on_damage(const std::string& key) { damaged_keys_.insert(key); }
  void let_a_successor_take_over();
  void let_another_history_go_on();

  // These strike at poisonous and unlucky jobs, and return whether the store takes the write.
  bool before_worker_puts(Process& worker, const std::string& key);
  bool before_driver_puts(Process& driver, const std::string& key);

  // What the system does.
  void on_commit(const Transaction& transaction);
  void on_put_refused(const std::string& key);
  void on_remove(const std::string& key);
  void on_acknowledged(const Request& request, const std::string& job_id);

  // `asked` is what ends() was as the question left the client.
  void on_told(const JobRecord& told, uint64_t asked);
  [[nodiscard]] uint64_t ends() const { return ends_; }

  // `began` is what namings() was as the query reached its node.
  void on_query_ended(const Request& request, const Result<std::string>& answer, size_t began);
  [[nodiscard]] size_t namings() const { return versions_.size(); }

  [[nodiscard]] bool has_pending_jobs() const { return !live_.pending.empty(); }
  [[nodiscard]] std::string any_pending_job() const { return live_.pending.begin()->first; }
  [[nodiscard]] std::vector<std::string> keys_of_live_maps() const;

  // Unless the map has its tables, or is gone, or has a pause after a failure.
  [[nodiscard]] bool lacks_an_index() const;

  // The key of an object that nobody will read again, if there is one.
  [[nodiscard]] std::optional<std::string> any_garbage() const;

 private:
  struct Known {
    JobRecord record;
    const Request* request = nullptr;
    uint64_t accepted = 0;  // The number of the commit that entered it.
    uint64_t end = 0;       // Its number among the ends, from 1.
    Revision ended_at = absent;
    bool cancel_sent = false;
    uint32_t workers_killed = 0;
    uint32_t drivers_killed = 0;
    uint32_t strokes_of_bad_luck = 0;
    std::set<const Process*> swollen_workers;
    Instant began;
  };

  [[nodiscard]] Known* job_that_writes(const std::string& key);
  void on_pending(const JobRecord& job);
  void on_ended(const JobRecord& job);
  void on_trash_reviewed();
  void on_named(const Put& put);
  void on_indexing_changed(const MapRecord& before, const MapRecord& map);
  void check_answer(const Known& job);
  [[nodiscard]] bool is_true_reason(const Known& job) const;
  [[nodiscard]] Request* request_of(const JobRecord& job);
  [[nodiscard]] bool is_in_use(const std::string& key) const;

  World& world_;
  const Scenario& scenario_;
  MemoryStore& objects_;
  std::deque<Request> requests_;
  const Request for_indexes_{};
  std::map<std::string, Known> jobs_;
  LiveRecords live_;
  std::set<std::string> damaged_keys_;
  std::set<std::string> removed_keys_;
  std::set<std::string> breakable_tripwires_;  // What their keys start with.
  std::set<std::string> successors_keys_;
  std::set<std::string> other_historys_keys_;
  uint64_t held_until_clock_ms_ = 0;
  std::set<std::string> gone_from_trash_;
  uint64_t ends_ = 0;
  uint64_t commits_ = 0;
  uint64_t last_named_ = 0;  // The commit that last gave the map its name.
  uint64_t named_by_ = 0;  // The commit that accepted the request which last gave the map its name.
  std::set<std::string> receipts_;
  std::vector<std::string> versions_{
      ""};  // All that the map's name has meant, in turn. Empty for nothing.
};

}  // namespace patchcensus::sim
