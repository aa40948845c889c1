// Scripted tests of the scheduling rules, after those of etcd's raft.
//
// A script runs one real component, and plays everything around it. A file in scripts/ holds the
// scripts of one component, each with the transcript that it must produce:
//
//     == TheNameOfTheRule
//     # What the rule is for.
//     wait 400ms
//         360 ms  send part 0 to c
//
// Lines at the margin are commands, and indented lines are what the component did in response.
// With REWRITE_SCRIPTS=1 in the environment, the tests write the transcripts instead of checking
// them. Run cluster_test itself for that, not ctest in parallel, and read the diff.
#pragma once

#include <map>
#include <set>

#include "cluster/lead.h"
#include "sim/world.h"
#include "support/scratch_folder.h"

namespace patchcensus {

// The words after a command's name: first its arguments, then any flags and key=value options.
struct Arguments {
  std::vector<std::string> words;

  [[nodiscard]] const std::string& operator[](size_t index) const { return words.at(index); }
  [[nodiscard]] uint32_t number(size_t index) const { return std::stoul(words.at(index)); }
  [[nodiscard]] Duration duration(size_t index) const;  // Such as 25ms or 3s.
  [[nodiscard]] bool has(std::string_view flag) const { return std::ranges::count(words, flag); }
  [[nodiscard]] uint32_t option(const std::string& key, uint32_t otherwise) const;
};

// Stands in for the clock, the threads, the lanes and the store of one process. The store holds
// two maps, "old" and "new", of two packs each. These commands are common to all scripts:
//
//     show WORD...      Record only the events that start with one of these words.
//     wait TIME         Let time pass.
//     steps-take TIME   How long each step of work that starts from now on will take.
//     lag TIME          The round trip that the lanes report.
//     store up|down
//     memory short|ample
//                       While it is short, work that reads the store is stopped for lack of room.
//     freeze TIME       Let time pass while the component stands still.
class Stage : public Loop, public Engine {
 public:
  // Returns the events that followed, one to a line.
  [[nodiscard]] std::string run(const std::string& command_line);

  [[nodiscard]] Instant now() const override { return world_.now(); }
  void after(Duration delay, std::function<void()> then) override;
  void offload(std::function<void()> work, std::function<void()> then) override;
  void count_lost_thread(const std::string& /*user*/, int change) override {
    record(change > 0 ? "thread lost" : "thread back");
  }

  void send(Lane lane, std::string_view address, std::string message) override;
  [[nodiscard]] Duration lag(Lane /*lane*/) const override { return lag_; }

 protected:
  explicit Stage(uint64_t cache_bytes = 0);

  virtual void on_sent(std::string_view address, const Message& message) = 0;

  void record(const std::string& event);

  // Calls `action` now and then once in each period, until it returns false. It plays another
  // process, so it goes on while the component is frozen.
  void repeat(Duration period, const std::function<bool()>& action);

  // A census. Options: map=new, user=N, urgent, gives-way, and long=KIB for its request.
  [[nodiscard]] static Order order_for(const std::string& job_id, const Arguments& arguments);

  // What a worker would answer.
  [[nodiscard]] std::string answer_to(const Task& task);

  [[nodiscard]] bool is_frozen() const { return now() < frozen_until_; }

  std::map<std::string, std::function<void(const Arguments&)>> commands;
  ScratchFolder cache_folder;
  Lane lane_of_message = 0;  // During on_sent.

 private:
  class RecordedStore;

  sim::World world_{0};
  std::shared_ptr<RecordedStore> store_;
  Workloads workloads_;
  std::set<std::string> shown_;
  std::string events_;
  Duration step_time_{};
  Duration lag_{};
  Instant frozen_until_;

 protected:
  Runtime runtime{*this, *this, workloads_, "self"};
};

// Makes a test of each script in scripts/`file`.
bool register_scripts(const std::string& suite, const std::string& file,
                      const std::function<std::unique_ptr<Stage>()>& make_stage);

}  // namespace patchcensus
