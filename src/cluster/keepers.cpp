#include "cluster/keepers.h"

#include "cluster/pools.h"

namespace patchcensus {
namespace {

// Of the mean. A stricter limit would move more shards whenever a worker comes or goes.
constexpr double most_load = 1.08;

struct Keeper {
  std::string name;
  double seats = 1;
  double bytes = 0;

  [[nodiscard]] double load_with(double more_bytes) const { return (bytes + more_bytes) / seats; }
};

struct KeptShard {
  const Part* part = nullptr;
  std::vector<Keeper*> members;  // The first keeps it.
  bool is_orphan = false;        // The member whose turn it is has gone.
};

// Says whether it has moved a shard.
bool relieve(Keeper& full, std::vector<KeptShard>& shards, bool only_orphans) {
  double least = full.load_with(0) * 0.99;
  KeptShard* moved = nullptr;
  Keeper** taker = nullptr;
  for (KeptShard& shard : shards) {
    if (shard.members.front() != &full || (only_orphans && !shard.is_orphan)) continue;
    for (Keeper*& other : shard.members) {
      const double load =
          std::max(full.load_with(-shard.part->cost), other->load_with(shard.part->cost));
      if (load < least) std::tie(least, moved, taker) = std::tuple(load, &shard, &other);
    }
  }
  if (moved == nullptr) return false;
  full.bytes -= moved->part->cost;
  (*taker)->bytes += moved->part->cost;
  std::swap(moved->members.front(), *taker);
  return true;
}

}  // namespace

// Orphans must be fetched wherever they go, so they are moved first.
std::map<uint32_t, std::string> choose_keepers(std::span<const Part> shards,
                                               std::span<const Partner> members, uint32_t pools) {
  std::map<std::string, Keeper> keepers;
  for (const Partner& member : members) keepers[member.name] = {member.name, 1.0 * member.seats};
  std::vector<KeptShard> kept;
  Keeper all{.seats = 0};
  for (const Part& part : shards) {
    std::map<uint64_t, Keeper*> ranked;
    for (const Partner& member : members) {
      if (member.pool == part.pool)
        ranked[keepers_rank(member.name, member.seats, pools, part.shard)] = &keepers[member.name];
    }
    if (ranked.empty()) continue;
    kept.push_back({&part, {}, ranked.begin()->first >= first_rank_out_of_turn});
    for (const auto& [rank, keeper] : ranked) kept.back().members.push_back(keeper);
    ranked.begin()->second->bytes += part.cost;
    all.bytes += part.cost;
  }
  std::vector<Keeper*> fullest_first;
  for (auto& [name, keeper] : keepers) {
    all.seats += keeper.seats;
    fullest_first.push_back(&keeper);
  }
  for (const bool only_orphans : {true, false}) {
    const auto is_relieved = [&](Keeper* keeper) {
      return keeper->load_with(0) > most_load * all.load_with(0) &&
             relieve(*keeper, kept, only_orphans);
    };
    for (size_t moves = 0; moves < kept.size(); ++moves) {
      std::ranges::stable_sort(fullest_first, {},
                               [](const Keeper* each) { return -each->load_with(0); });
      if (std::ranges::none_of(fullest_first, is_relieved)) break;
    }
  }
  std::map<uint32_t, std::string> names;
  for (const KeptShard& shard : kept) names[shard.part->shard] = shard.members.front()->name;
  return names;
}

}  // namespace patchcensus
