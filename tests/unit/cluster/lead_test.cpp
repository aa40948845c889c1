// Runs lead.txt, slot.txt and dispatcher.txt of scripts/ against a real Lead and its slots.
//
//     start [leaves=N] [fan_in=N] [pools=N] [urgent] [long=KIB] [branch] [busy]
//                                             With "branch", the lead is not a job's root.
//                                             With room=N, it may store so many bytes. Give
//                                             stored=N to "take" and "answer".
//     workers COUNT [cores=N] [pools=N] [warm=N]
//                                             The job is a query, for w0, w1 and so on, who fill
//                                             the pools in turn. The first N have the map cached.
//                                             With "start job", it is a job after all.
//                                             Without this command it is a job, for six warm
//                                             workers of one core, who are "full". The first of
//                                             them to be sent a task is a, the next b.
//     full yes|no                             Whether a task for a free core is handed back at
//     once.
//                                             The event is then an "offer".
//     take PART WORKER [every=MS] [FLAG...]   The worker sends heartbeats until it is turned away.
//                                             Here and below, "latest" is the last to get the part.
//     silence WORKER                          It stops sending them.
//     die PART COUNT                          So many workers in turn take the part and vanish.
//     answer PART WORKER [cpu=MICROSECONDS]
//     keep                                    This lead goes on beside the next.
//     fail PART WORKER [unavailable|damaged] [final] [death]
//     hand-back PART WORKER [busy]
//     lose WORKER...                          The lead is told that they are gone.
//     status                                  What the lead is waiting for.
//     longest                                 Its longest leaf, from the option ran=MS of "take".
#include "analyses/even_shards.h"
#include "cluster/death_note.h"
#include "cluster/pools.h"
#include "script.h"

namespace patchcensus {
namespace {

using namespace std::chrono_literals;

class LeadStage final : public Stage {
 public:
  LeadStage() {
    commands["start"] = [this](const Arguments& in) { start(in); };
    commands["workers"] = [this](const Arguments& in) { set_workers(in); };
    commands["take"] = [this](const Arguments& in) { take(in); };
    commands["silence"] = [this](const Arguments& in) { holders_.erase(address_of(in[0])); };
    commands["keep"] = [this](const Arguments&) { kept_ = lead_; };
    commands["die"] = [this](const Arguments& in) { die_in_turn(in); };
    commands["answer"] = [this](const Arguments& in) {
      const Task& task = tasks_.at(in.number(0));
      report(in, PartAnswer{in[1],
                            task.ticket,
                            {.cpu_microseconds = in.option("cpu", 0),
                             .stored_bytes = in.option("stored", 0)},
                            answer_to(task)});
    };
    commands["fail"] = [this](const Arguments& in) {
      const Problem problem = in.has("unavailable") ? Problem::unavailable
                              : in.has("damaged")   ? Problem::damaged
                                                    : Problem::failed;
      const Error error =
          in.has("death") ? killed_over_budget(in[1]) : Error{problem, "It went wrong."};
      report(in, Failure{in[1], ticket_of(in), error, in.has("final")});
    };
    commands["status"] = [this](const Arguments&) {
      record(fmt::format("status \"{:.70}\"", lead_->waiting_for()));
    };
    commands["longest"] = [this](const Arguments&) {
      record(fmt::format("longest leaf {} ms", lead_->longest_leaf() / 1ms));
    };
    commands["full"] = [this](const Arguments& in) { is_full_ = in.has("yes"); };
    commands["lose"] = [this](const Arguments& in) { lose(in); };
    commands["hand-back"] = [this](const Arguments& in) {
      report(in, HandBack{in[1], ticket_of(in), in.has("busy")});
    };
    for (const char* name : {"take", "answer", "fail", "hand-back"}) {
      commands[name] = [this, command = commands[name]](Arguments in) {
        in.words[1] = in[1] == "latest" ? latest_.at(in.number(0)) : address_of(in[1]);
        command(in);
      };
    }
  }

 private:
  void start(const Arguments& in) {
    const PlanSettings plan{.pools = in.option("pools", 1),
                            .fan_in = in.option("fan_in", 40),
                            .grain_side = 512,
                            .wanted_leaves = in.option("leaves", 2),
                            .is_busy = in.has("busy")};
    std::optional<Branch> branch;
    if (in.has("branch")) branch = Branch{{0, 0, 2 * pack_side, 2}, 0, plan.wanted_leaves};
    Order order = order_for("job", in);
    order.max_stored_bytes = in.option("room", UINT32_MAX);
    if (has_own_workers_ && !in.has("job")) order.form = OrderForm::query_in_parts;
    if (!pools_) set_usual_workers(plan.pools);
    lead_ = leads_.start(
        0, order, plan, branch,
        [this](Result<Product> product) {
          record(product ? "end with an answer"
                         : fmt::format("end with \"{:.60}\"", product.error().message));
        },
        pools_);
  }

  void set_usual_workers(uint32_t pools) {
    set_workers({{"6", fmt::format("pools={}", pools)}});
    has_own_workers_ = false;
    is_full_ = true;
  }

  // Of one of the usual workers, or of any other.
  [[nodiscard]] std::string address_of(const std::string& name) const {
    const size_t number = name[0] - 'a';
    return name.size() == 1 && number < named_.size() ? named_[number] : name;
  }

  std::string name_of(std::string_view address) {
    if (has_own_workers_ || address.size() == 1) return std::string(address);
    auto found = std::ranges::find(named_, address);
    if (found == named_.end()) found = named_.emplace(found, address);
    const auto letter = static_cast<char>('a' + (found - named_.begin()));
    if (pools_->count == 1) return {letter};
    return fmt::format("{} of pool {}", letter, (address[1] - '0') % pools_->count);
  }

  void lose(const Arguments& in) {
    const auto before =
        std::exchange(pools_, std::make_shared<LivePools>(LivePools{pools_->count}));
    for (const LiveWorker& worker : before->workers) {
      if (!in.has(worker.address)) pools_->workers.push_back(worker);
    }
    for (uint32_t pool = 0; pool < pools_->count; ++pool) {
      if (pools_->members_of(pool).empty()) pools_->empty.push_back(pool);
    }
    lead_->set_pools(pools_);
  }

  // w0 keeps the first copy of the first shard, w1 the second, and so on.
  void set_workers(const Arguments& in) {
    const uint32_t shard = leaf_at({0, 0, 2 * pack_side, 2}, {0, 0, 1, 1}, {}).value().shard;
    has_own_workers_ = true;
    std::vector<std::string> names;
    while (names.size() < in.number(0)) names.push_back(std::to_string(names.size()));
    std::ranges::sort(names, {}, [&](const std::string& name) {
      return keepers_rank(name, 1, in.option("pools", 1), shard);
    });
    pools_ = std::make_shared<LivePools>(LivePools{in.option("pools", 1)});
    for (uint32_t number = 0; number < in.number(0); ++number) {
      const uint32_t copies = number < in.option("warm", UINT32_MAX) ? MapWarmth::all_copies : 0;
      pools_->workers.push_back({names[number],
                                 fmt::format("w{}", number),
                                 in.option("cores", 1),
                                 {number % pools_->count},
                                 {{.map = checksum("old/"), .whole_copies = copies}}});
    }
  }

  [[nodiscard]] Ticket ticket_of(const Arguments& in) const {
    return tasks_.at(in.number(0)).ticket;
  }

  [[nodiscard]] Heartbeat heartbeat_of(const std::string& worker, const Arguments& in) const {
    return {.worker = worker,
            .ticket = ticket_of(in),
            .next_in_ms = static_cast<uint16_t>(in.option("every", 25)),
            .is_stalled = in.has("stalled"),
            .lacks_store = in.has("no-store"),
            .is_waiting = in.has("waiting"),
            .shows_life = in.has("computing"),
            .lacks_body = in.has("no-body"),
            .stored_bytes = in.option("stored", 0),
            .load = in.option("load", 0),
            .longest_leaf_ms = in.option("ran", 0)};
  }

  void take(const Arguments& in) {
    const uint64_t turn = holders_[in[1]] = ++turns_;
    repeat(1ms * in.option("every", 25), [=, this] {
      if (!holders_.contains(in[1]) || holders_[in[1]] != turn) return false;
      Heartbeat heartbeat = heartbeat_of(in[1], in);
      if (in.has("advancing")) heartbeat.cells_done = now().time_since_epoch() / 1s;
      if (!is_frozen()) deliver(heartbeat);
      return true;
    });
  }

  void die_in_turn(const Arguments& in) {
    for (uint32_t left = in.number(1); left > 0; --left) {
      deliver(heartbeat_of(latest_.extract(in.number(0)).mapped(), in));
      while (!latest_.contains(in.number(0))) commands["wait"]({{"10ms"}});
    }
  }

  void report(const Arguments& in, Message message) {
    holders_.erase(in[1]);
    deliver(std::move(message));
  }

  void deliver(Message message) { leads_.deliver(0, message); }

  void on_sent(std::string_view address, const Message& message) override {
    if (const auto* body = std::get_if<TaskBody>(&message)) {
      return record(fmt::format("body of {} bytes to {}", body->request.size(), name_of(address)));
    }
    if (const auto* task = std::get_if<Task>(&message)) return on_task(std::string(address), *task);
    if (std::get<Decision>(message).is_wanted) return;
    record(fmt::format("refuse {}", name_of(address)));
    holders_.erase(std::string(address));
  }

  void on_task(const std::string& worker, const Task& task) {
    const uint32_t part = task.ticket.part;
    tasks_[part] = task;
    if (task.is_spare && is_full_) {
      after({}, [this, back = HandBack{worker, task.ticket, /*is_busy=*/true}] { deliver(back); });
      return record(fmt::format("offer part {} to {}", part, name_of(worker)));
    }
    latest_[part] = worker;
    record(fmt::format("send part {} to {}{}{}", part, name_of(worker),
                       task.is_spare ? ", for a free core" : "",
                       task.lacks_body ? ", without its body" : ""));
  }

  Leads leads_{runtime};
  std::shared_ptr<LivePools> pools_;
  std::shared_ptr<Lead> lead_;
  std::shared_ptr<Lead> kept_;
  std::map<uint32_t, Task> tasks_;
  std::map<std::string, uint64_t> holders_;  // The number of each worker's latest "take".
  std::map<uint32_t, std::string> latest_;   // By part.
  std::vector<std::string> named_;
  uint64_t turns_ = 0;
  bool has_own_workers_ = false;
  bool is_full_ = false;
};

const bool has_slot_scripts =
    register_scripts("SlotScript", "slot.txt", std::make_unique<LeadStage>);
const bool has_dispatcher_scripts =
    register_scripts("DispatcherScript", "dispatcher.txt", std::make_unique<LeadStage>);
const bool has_lead_scripts =
    register_scripts("LeadScript", "lead.txt", std::make_unique<LeadStage>);

}  // namespace
}  // namespace patchcensus
