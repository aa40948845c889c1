// Sorts the live workers into pools, whose members own the same shards (plan.h).
//
// A worker has one seat for every two cores, and a pool has about four seats. A worker's seats are
// in different pools, with different partners. So a pool that is slow, or has lost a machine, can
// pass load on: its members take fewer leaves from their other pools.
//
// The workers themselves hold the assignment, and report it with each presence. Every control node
// applies the same rules to those reports, so there is nothing to agree on or to recover. While two
// control nodes differ, some tasks go to workers that must fetch their cells first. That costs time
// and changes no result.
#pragma once

#include <map>

#include "cluster/messages.h"

namespace patchcensus {

// With half as many seats, a burst waited for the three machines that owned a city. More would mean
// more pools, each of which costs every job a task, or else more copies (journal/slowest-part.md).
[[nodiscard]] constexpr uint32_t seats_for(uint32_t cores) {
  return std::max(cores / 2, 1U);
}

// The one that its name ends in, or else a hash of that.
[[nodiscard]] uint32_t number_of_worker(std::string_view name);

// The member of a pool with the lowest rank keeps a shard's first copy, the next its second, and so
// on. When a member comes or goes, the others stay in the same order. Workers with consecutive
// numbers get equally many first copies, from all over the map.
[[nodiscard]] uint64_t keepers_rank(std::string_view name, uint32_t seats, uint32_t pools,
                                    uint32_t shard);
inline constexpr uint64_t first_rank_out_of_turn = uint64_t{1} << 63;

// In a cluster of up to so many, each worker is told the members of all pools (keepers.h).
inline constexpr size_t most_workers_who_know_all = 64;

// A cluster takes no more. Whoever has the workers' password can announce any number.
inline constexpr size_t max_workers = 10'000;
inline constexpr size_t max_seats = 65'536;

class Pools {
 public:
  struct Move {
    std::string address;
    PoolShare from;
    PoolShare to;
  };

  // With zero, the number of pools follows the number of seats.
  explicit Pools(uint32_t fixed_count)
      : fixed_count_(fixed_count), count_(std::max(fixed_count, 1U)) {}

  // False, and it changes nothing, if there is no room for that worker.
  bool hear(const Presence& worker);

  [[nodiscard]] bool knows(const std::string& name) const { return members_.contains(name); }

  // Forgets the workers for whose names this is false.
  void keep_only(const std::function<bool(const std::string& name)>& is_alive);

  // Gives each seat a pool, and returns what the workers must be told. A control node that has only
  // just begun to listen cannot know that pools are short of workers, so it passes false.
  [[nodiscard]] std::vector<Move> rebalance(bool has_heard_everyone);

  [[nodiscard]] uint32_t count() const { return count_; }
  [[nodiscard]] std::vector<uint32_t> empty_pools() const;
  [[nodiscard]] uint32_t cores() const { return core_count_; }
  [[nodiscard]] size_t size() const { return members_.size(); }

  // With those workers for whose names this is true.
  [[nodiscard]] LivePools live(const std::function<bool(const std::string& name)>& is_heard) const;

  // The other members of the pools in `share`, or of all in a small cluster, in the order of their
  // names.
  [[nodiscard]] std::vector<Partner> partners_of(const std::string& address,
                                                 const PoolShare& share) const;

  // Of that list, for a worker that was just heard. It is kept until any member or share changes.
  [[nodiscard]] uint64_t checksum_of_partners(const Presence& worker);

  [[nodiscard]] Warmth warmth_of(const std::string& map_folder) const;

 private:
  struct Member {
    std::string address;
    uint32_t number = 0;
    uint32_t cores = 1;
    PoolShare share;
    std::vector<MapWarmth> warmth;
  };
  using NamedMember = std::pair<const std::string, Member>;
  class Seating;

  void on_change_of_members();
  [[nodiscard]] std::vector<const NamedMember*> members_near(const PoolShare& share) const;
  [[nodiscard]] uint32_t best_count(bool may_shrink) const;
  [[nodiscard]] std::vector<uint32_t> sizes() const;

  uint32_t fixed_count_;
  uint32_t count_;
  size_t seat_count_ = 0;
  uint32_t core_count_ = 0;
  std::map<std::string, Member> members_;                                // By name.
  std::map<std::string, uint64_t> checksums_of_partners_;                // By name.
  mutable std::map<uint32_t, std::vector<const NamedMember*>> by_pool_;  // Made when it is needed.
};

}  // namespace patchcensus
