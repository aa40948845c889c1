// Chooses the worker for each task that the leads of one process send (journal/direct-dispatch.md).
//
// Every task goes straight to a worker, and a quick one costs two messages: itself and its answer.
//
//     Homes       A leaf goes to a member of its pool that has its shard cached. One that has
//                 waited long enough for those *spills* to any worker with a free core.
//                 A large query's leaf waits much longer, since it takes ten times the work
//                 without its index.
//     Dealing     Leads know nothing of each other, so a job's leaves are dealt out to their homes
//                 by number. Each job of a busy driver starts one home further on.
//     Credits     A worker gets only a few more of a user's leaves than it has cores. The rest wait
//                 with their leads, for whichever worker has room first. Workers say how many
//                 leaves they hold, so those of other processes count too.
//     Offers      A job's late leaf is offered to a worker that may have a free core. Refusals make
//                 the whole process ask ever more seldom.
//     Hedges      A second worker is asked early. That may take a tenth of the time of all tasks.
//     Set aside   A worker that is silent, fails or loses to a later one gets no tasks for a while,
//                 unless there is nobody else. Then it is tried with one task at a time.
//
// All of this is guesswork from old news, and none of it can change an answer.
#pragma once

#include <array>
#include <map>
#include <unordered_map>

#include "cluster/messages.h"
#include "cluster/sharing.h"
#include "cluster/timing.h"

namespace patchcensus {

// The workers that may get one part, in the order of preference. They point into a LivePools.
struct Candidates {
  using Workers = std::vector<const LiveWorker*>;
  Workers homes;
  Workers partners;               // The rest of its pool.
  Workers strangers;              // A few from other pools.
  bool have_homes_cells = false;  // Or they are about to load the shard.
};

// `map` is the checksum of its folder. Each `turn` gives other strangers.
[[nodiscard]] Candidates candidates_for(const LivePools& pools, const Part& part, uint64_t map,
                                        bool needs_cache, uint64_t turn);

// Puts first the home whose turn it is.
void deal(Candidates& candidates, uint64_t number);

class Dispatcher {
  struct Peer;
  using Share = std::pair<std::string, Priority>;  // Of a user.

 public:
  // A task counts as being with its worker for as long as this lives.
  class Credit {
   public:
    Credit(Dispatcher& dispatcher, const LiveWorker& to, const Order& order, bool is_leaf,
           bool spare);
    Credit(const Credit&) = delete;
    Credit& operator=(const Credit&) = delete;
    ~Credit();

    void on_load(uint32_t leaves);  // As the worker reports it, with this one.
    void on_busy();
    void on_acceptance();
    void on_answer();
    void set_worker_aside(uint32_t strikes = 1);
    void stop_counting();  // A leaf that hangs does not make its worker busy.

    const std::string worker;
    const bool is_spare;  // As in Task.

   private:
    friend Dispatcher;
    Dispatcher& dispatcher_;
    Peer& peer_;
    Share share_;
    bool is_urgent_;
    bool is_leaf_;
    bool is_offer_;  // A job's spare task.
    Instant since_;
    std::optional<Duration> deposit_;  // A hedge's.
  };

  struct Wish {
    const Order& order;
    const Candidates& candidates;
    bool is_leaf = true;
    bool may_spill = false;
    bool is_spare = false;               // Only a free core will do.
    bool stays_home = false;             // It waits for a home that is merely busy or slow.
    std::shared_ptr<const Instant> due;  // Its lead's place in the lines, which may yet change.

    // How often a worker has let this task down. Nothing if it has the task now.
    std::function<std::optional<uint32_t>(const std::string& worker)> setbacks_of;

    [[nodiscard]] Share share() const { return {order.user, priority_of(order)}; }
  };

  explicit Dispatcher(Loop& loop) : loop_(loop) {}

  // Null if the task must wait.
  [[nodiscard]] std::shared_ptr<Credit> choose(const Wish& wish);

  // How long a task may take before a hedge, or if it is not urgent, may give no sign of life.
  [[nodiscard]] Duration hedge_after(bool urgent) const {
    return timing::hedge_after(urgent, usual_time_[urgent]);
  }
  [[nodiscard]] std::shared_ptr<Credit> choose_for_hedge(Wish wish);
  void on_task_done(bool urgent, Duration took);

  // A task that got no worker stands in line at each one for which it lacks only a credit. When one
  // has room, the task that is due first chooses again. False if there is no such worker.
  using Offer = std::function<void()>;
  [[nodiscard]] bool wait(const Wish& wish, const Ticket& ticket, const Offer& offer);

 private:
  // The leaves that one worker holds, of one priority.
  struct Load {
    uint32_t ours = 0;
    uint32_t theirs = 0;  // Of other processes.
    Instant known_until;
  };
  struct Waiting {
    Offer offer;
    std::shared_ptr<const Instant> due;
  };
  using Line = std::map<std::pair<uint64_t, uint32_t>, Waiting>;  // By lead and part.
  struct Peer {
    uint32_t cores = 1;
    uint32_t tasks = 0;  // With the branches.
    std::map<Share, uint32_t> leaves;
    std::map<Share, Line> lines;
    std::map<Priority, Load> loads;
    uint32_t strikes = 0;
    Instant aside_until;
    Instant used;
  };

  [[nodiscard]] Peer& peer_of(const LiveWorker& worker);
  [[nodiscard]] uint32_t load_of(const Peer& peer, Priority priority) const;
  [[nodiscard]] bool has_credit(const Peer& peer, const Share& share) const;
  [[nodiscard]] bool is_fit(const LiveWorker& worker, const Peer& peer, const Wish& wish) const;
  [[nodiscard]] const LiveWorker* least_loaded(const Candidates::Workers& workers, const Wish& wish,
                                               bool is_spare, bool& has_fit_worker);
  [[nodiscard]] const LiveWorker* least_bad(const Wish& wish);
  void offer_room_of(const std::string& worker);
  void forget_unused_peers();

  Loop& loop_;
  Instant now_;                                  // As of the call that is under way.
  std::unordered_map<std::string, Peer> peers_;  // By address.
  Instant forget_at_;
  Duration pause_of_offers_{};
  Instant next_offer_at_;
  std::array<Duration, 2> usual_time_{};
  std::array<Duration, 2> hedge_budget_{timing::most_hedge_budget, timing::most_hedge_budget};
};

}  // namespace patchcensus
