// Analysts. They call a control node's logic as its HTTP routes do, each time on a node picked at
// random, and try again when it fails or is slow. The judge hears every answer, late ones too.
#pragma once

#include "sim/fleet.h"
#include "sim/judge.h"

namespace patchcensus::sim {

class Clients {
 public:
  Clients(Fleet& fleet, Judge& judge)
      : fleet_(fleet), judge_(judge), world_(fleet.world), dice_(world_.dice) {}

  void import_map(bool needs_a_free_name = false);

  void delete_the_map();

  // Spreads the scenario's errands over its storm.
  void plan_errands();
  void submit_plain_census();

  [[nodiscard]] bool are_done() const { return open_errands_ == 0; }

 private:
  // One try, once the node knows who is calling.
  struct Try {
    Control& control;
    Caller caller;
    uint64_t asked = 0;                       // Judge::ends, as the question left.
    std::function<void(bool is_over)> close;  // Otherwise the errand is tried again.
  };
  using Question = std::function<void(const Try&)>;
  struct Errand;

  void run_errand();
  void submit(Request& request);
  void on_submitted(Request& request, const Result<JobStatus>& status, bool is_only_try);
  void follow(const std::string& job_id);
  void cancel(const std::string& job_id);
  void list_jobs();
  void ask_for_indexes();
  void query();
  void import_while_the_name_comes_and_goes();
  void delete_and_restore_the_map();
  bool hear(const Result<JobStatus>& status, uint64_t asked);

  void pursue(Question question, bool identify_quickly = false);
  void ask(const std::shared_ptr<Errand>& errand);

  Fleet& fleet_;
  Judge& judge_;
  World& world_;
  Dice& dice_;
  uint64_t requests_ = 10;  // Above any map's number of classes.
  uint64_t open_errands_ = 0;
};

}  // namespace patchcensus::sim
