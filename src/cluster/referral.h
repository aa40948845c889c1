// Takes a task to the member of its pool that has its shard cached.
//
// A pool's queue gives a task to any member. Once each has all the pool's shards, that is as good
// as any other, and this file does nothing. But a shard may have only one copy: just after its
// import, on a partner's new disk, or for good if the map is very large. A worker that lacks
// anything then *refers* the task to its partners, one after another. The first that lacks nothing
// and has a free core runs it, or else the least busy of those that lack nothing. If there is none,
// the one that lacks least runs it, and of equals the one that keeps the first copy. So a cold job
// reads each shard into the cache where it belongs.
//
// A worker also refers the backup of a task that it holds itself, and an urgent leaf of any pool.
// One whose reads hang counts as lacking everything. An import's leaf goes straight to the keeper
// of its first copy, so that the cells stay where they are written.
//
// A pass that reads two maps is cut along the first one's shards. The second map's cells are then
// fetched in the same way, once, and the next such job finds them.
//
// Nobody keeps a table of who has what. A task that is referred to a dead worker is lost. So its
// lead is told of the referral, and if nobody takes the task soon, sends a copy that is not
// referred.
#pragma once

#include <list>

#include "cluster/shard_loader.h"

namespace patchcensus {

class Referrals {
 public:
  struct Hooks {
    std::function<void(Lane, Queue, Task)> take;  // For each task that stays here.
    std::function<void()> on_sent;                // When one has gone.
    std::function<bool(const Task&)> holds;
    std::function<bool(const Order&)> keeps_away;  // See hung_leaves.h.
    std::function<uint32_t()> backlog;  // How many more leaves the worker holds than it has cores.
  };
  struct Waiting {
    Lane lane = 0;
    Referral referral;
  };

  Referrals(Runtime& runtime, ShardLoader& loader, Hooks worker)
      : runtime_(runtime), loader_(loader), worker_(std::move(worker)) {}

  void on_assignment(const Assignment& assignment) {
    share_ = assignment.share;
    partners_ = assignment.partners;
  }

  // Both come before the worker has told the task's lead anything.
  void on_task(Lane lane, Queue queue, Task task);
  void on_referral(Lane lane, Referral referral);

  // The tasks for which the cache is being searched.
  [[nodiscard]] const std::list<Waiting>& waiting() const { return waiting_; }

 private:
  [[nodiscard]] uint64_t busyness_for(const Referral& referral) const;
  [[nodiscard]] std::string keeper_of(const Task& task, Queue queue) const;
  void pass_on(Lane lane, Referral referral, uint64_t shortfall);
  void send(Lane lane, const std::string& to, const Referral& referral, bool is_from_queue);

  Runtime& runtime_;
  ShardLoader& loader_;
  Hooks worker_;
  PoolShare share_;
  std::vector<Partner> partners_;
  std::list<Waiting> waiting_;
};

}  // namespace patchcensus
