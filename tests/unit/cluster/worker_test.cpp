// Runs worker.txt, sharing.txt and shard_loader.txt of scripts/ against a real Worker.
//
//     join [pool=N pools=N partners=N] [MAP...]
//                               Its lane comes up, and it is given a pool and these maps.
//     task ID [job=N] [lead=N] [user=N] [map=new] [urgent] [gives-way] [spare] [calm] [retry]
//             [branch] [outside] [no-body] [change [second|matrix]]
//                               A job's lead sends it a task.
//     send ID [likely=MICROSECONDS] [OPTION...]
//                               A query's lead does.
//     confirm ID, refuse ID     The task's lead says whether it is wanted.
//     body ID                   It sends what a task with the flag no-body lacks.
//     leads-answer              From now on, every lead confirms whenever it is asked.
//     crash [job=N], fill-memory, leave, drain, lane-down
//     store-silent-for TIME
//     behind yes|no             Whether too many of its answers wait to be sent.
//     cache, wipe-cache         List the cache's files, or remove them.
//     leave-in-cache KEY        As an import does with its packs.
#include "cluster/worker.h"

#include "cluster/pools.h"
#include "script.h"

namespace patchcensus {
namespace {

class WorkerStage final : public Stage {
 public:
  WorkerStage(uint64_t cache_bytes, uint32_t cores) : Stage(cache_bytes), cores_(cores) {
    commands["join"] = [this](const Arguments& in) { join(in); };
    commands["task"] = [this](const Arguments& in) { worker_.on_message(0, encode(task_for(in))); };
    commands["send"] = [this](const Arguments& in) {
      Task task = task_for(in);
      task.order.form = OrderForm::query_in_parts;
      task.likely_microseconds = in.option("likely", 0);
      worker_.on_message(0, encode(task));
    };
    commands["drain"] = [this](const Arguments&) { worker_.drain([this] { record("exit"); }); };
    commands["confirm"] = [this](const Arguments& in) { decide(in.number(0), true); };
    commands["refuse"] = [this](const Arguments& in) { decide(in.number(0), false); };
    commands["body"] = [this](const Arguments& in) {
      worker_.on_message(0,
                         encode(TaskBody{leads_.at(in.number(0)), {.part = in.number(0)}, "{}"}));
    };
    commands["leads-answer"] = [this](const Arguments&) { leads_answer_ = true; };
    commands["crash"] = [this](const Arguments& in) {
      is_crashing_ = true;
      if (!in.words.empty()) crashed_job_ = fmt::format("job-{}", in.option("job", 0));
    };
    commands["fill-memory"] = [this](const Arguments&) { memory_bytes_ = uint64_t{8} << 30; };
    commands["leave"] = [this](const Arguments&) { worker_.leave(); };
    commands["lane-down"] = [this](const Arguments&) { worker_.on_lane_down(0); };
    commands["store-silent-for"] = [this](const Arguments& in) { store_silence_ = in.duration(0); };
    commands["behind"] = [this](const Arguments& in) { is_behind_ = in.has("yes"); };
    commands["cache"] = [this](const Arguments&) { list_cache(); };
    commands["leave-in-cache"] = [this](const Arguments& in) {
      runtime.workloads.cache().files->put(in[0], "cells");
    };
    commands["wipe-cache"] = [this](const Arguments&) {
      for (const auto& file : cached_files()) std::filesystem::remove(file);
    };
  }

 private:
  void join(const Arguments& in) {
    if (share_.pools == 0) worker_.on_lane_up(0);
    PoolShare share{in.option("pools", 1)};
    for (uint32_t seat = 0; seat < seats_for(cores_); ++seat)
      share.seats.push_back((in.option("pool", 0) + seat) % share.pools);
    Assignment assignment{std::exchange(share_, share), share};
    assignment.maps.is_known = true;
    for (const std::string& word : in.words) {
      if (word.find('=') != std::string::npos) continue;
      assignment.maps.newest.push_back({word + "/", {0, 0, 2 * pack_side, 2}});
      assignment.maps.folders.push_back(checksum(word + "/"));
    }
    std::ranges::sort(assignment.maps.folders);
    for (const std::string& name : partners(in.option("partners", 0)))
      assignment.partners.push_back({share.seats[0], name, name});
    worker_.on_message(0, encode(assignment));
  }

  static std::vector<std::string> partners(uint32_t count) {
    std::vector<std::string> names;
    while (names.size() < count) names.push_back(fmt::format("partner-{}", names.size()));
    return names;
  }

  Task task_for(const Arguments& in) {
    Task task{.reply_to = fmt::format("lead-{}", in.option("lead", 0)),
              .ticket = {.part = in.number(0)},
              .order = order_for(fmt::format("job-{}", in.option("job", 0)), in),
              .plan = {.grain_side = 512, .wanted_leaves = 2, .is_busy = in.has("calm")},
              .branch = {.rect = {0, in.has("outside") ? 100 : 0, pack_side, 2},
                         .leaves = in.has("branch") ? 2U : 1U},
              .is_spare = in.has("spare"),
              .is_retry = in.has("retry")};
    task.lacks_body = in.has("no-body");
    if (task.lacks_body) task.order.request.clear();
    leads_[in.number(0)] = task.reply_to;
    return task;
  }

  void decide(uint32_t id, bool is_wanted) {
    worker_.on_message(0, encode(Decision{leads_.at(id), {.part = id}, is_wanted}));
  }

  [[nodiscard]] std::set<std::filesystem::path> cached_files() const {
    std::set<std::filesystem::path> files;
    for (const auto& entry : std::filesystem::recursive_directory_iterator(cache_folder.path())) {
      if (entry.is_regular_file()) files.insert(entry.path());
    }
    return files;
  }

  void list_cache() {
    for (const auto& file : cached_files()) {
      record("cached " + file.lexically_relative(cache_folder.path()).string());
    }
  }

  // Every heartbeat is a "heartbeat" event. One whose flags have changed is a "status" event too.
  void on_heartbeat(const Heartbeat& heartbeat) {
    const uint32_t id = heartbeat.ticket.part;
    std::string flags = heartbeat.asks ? "asks" : "runs";
    if (heartbeat.is_waiting && !heartbeat.asks) flags = "waits";
    if (heartbeat.is_stalled) flags += " stalled";
    if (heartbeat.lacks_body) flags += " no-body";
    if (heartbeat.lacks_store) flags += " no-store";
    record(fmt::format("heartbeat for task {}, the next in {} ms", id, heartbeat.next_in_ms));
    if (std::exchange(flags_[id], flags) != flags) {
      record(fmt::format("status of task {}: {}", id, flags));
    }
    if (heartbeat.asks && leads_answer_) after({}, [this, id] { decide(id, true); });
  }

  void on_sent(std::string_view /*address*/, const Message& message) override {
    if (const auto* heartbeat = std::get_if<Heartbeat>(&message)) {
      on_heartbeat(*heartbeat);
    } else if (const auto* answer = std::get_if<PartAnswer>(&message)) {
      record(fmt::format("answer task {}", answer->ticket.part));
      record(fmt::format("load {}", answer->load));
    } else if (const auto* failure = std::get_if<Failure>(&message)) {
      record(fmt::format("fail task {}: {:.50}", failure->ticket.part, failure->error.message));
    } else if (const auto* back = std::get_if<HandBack>(&message)) {
      record(fmt::format("hand-back task {}", back->ticket.part));
    } else if (const auto* presence = std::get_if<Presence>(&message)) {
      record(presence->leaving ? "leave" : "presence");
    }
  }

  uint32_t cores_;
  std::optional<std::string> crashed_job_;
  PoolShare share_;
  std::map<uint32_t, std::string> leads_;  // By the task's id.
  std::map<uint32_t, std::string> flags_;
  bool leads_answer_ = false;
  bool is_crashing_ = false;
  bool is_behind_ = false;
  uint64_t memory_bytes_ = 0;
  Duration store_silence_{};
  Worker worker_{runtime,
                 {.name = "worker",
                  .cores = cores_,
                  .store_silence = [this] { return store_silence_; },
                  .is_crashing = [this] { return is_crashing_; },
                  .job_that_crashed = [this] { return crashed_job_; },
                  .memory_bytes = [this] { return memory_bytes_; },
                  .is_behind_with_sending = [this] { return is_behind_; },
                  .keep_note =
                      [this](const std::string& note) {
                        record(fmt::format("note {} failures", decode_death_note(note).size()));
                      }}};
};

const bool has_worker_scripts = register_scripts("WorkerScript", "worker.txt", [] {
  return std::make_unique<WorkerStage>(/*cache_bytes=*/0, /*cores=*/1);
});
const bool has_sharing_scripts = register_scripts("SharingScript", "sharing.txt", [] {
  return std::make_unique<WorkerStage>(/*cache_bytes=*/0, /*cores=*/5);
});
const bool has_loader_scripts = register_scripts("ShardLoaderScript", "shard_loader.txt", [] {
  return std::make_unique<WorkerStage>(/*cache_bytes=*/1 << 30, /*cores=*/1);
});

}  // namespace
}  // namespace patchcensus
