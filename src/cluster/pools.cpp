#include "cluster/pools.h"

#include <algorithm>
#include <bit>

namespace patchcensus {
namespace {

// The pools double at this average size, and halve below that one. The gap keeps a cluster whose
// size hovers near a limit from moving its data back and forth.
constexpr double size_to_split = 6;
constexpr double size_to_merge = 2.5;

// The smallest of the pools that a worker may go to. After a split, those are the parts of its old
// pool, whose shards it has already. Among equals it takes the one that its number points to, which
// puts workers that are numbered machine by machine into pools that span several machines.
uint32_t best_pool(uint32_t number, PoolShare old, const std::vector<uint32_t>& sizes) {
  const auto count = static_cast<uint32_t>(sizes.size());
  const uint32_t step = old.pools > 0 ? std::min(old.pools, count) : 1;
  const auto rank = [&](uint32_t pool) { return std::pair(sizes[pool], pool != number % count); };
  uint32_t best = old.pool % step;
  for (uint32_t pool = best; pool < count; pool += step) {
    if (rank(pool) < rank(best)) best = pool;
  }
  return best;
}

}  // namespace

void Pools::hear(const Presence& worker) {
  const bool is_sound = worker.share.pool < worker.share.pools;
  members_[worker.name] = {worker.address, worker.number, is_sound ? worker.share : PoolShare()};
}

void Pools::keep_only(const std::function<bool(const std::string&)>& is_alive) {
  std::erase_if(members_, [&](const auto& member) { return !is_alive(member.first); });
}

// Starts from the number that most workers believe in, which a restarted control node has no other
// way to know.
uint32_t Pools::best_count(bool may_shrink) const {
  if (fixed_count_ > 0) return fixed_count_;
  std::map<uint32_t, size_t> believers{{count_, 0}};
  for (const auto& [name, member] : members_) {
    if (member.share.pools > 0) ++believers[member.share.pools];
  }
  const auto by_votes = [](const auto& entry) { return entry.second; };
  uint32_t count = std::ranges::max_element(believers, {}, by_votes)->first;
  count = std::min(std::bit_floor(count), max_automatic_pools);
  const auto workers = static_cast<double>(members_.size());
  while (count < max_automatic_pools && workers >= size_to_split * count) count *= 2;
  while (may_shrink && count > 1 && workers < size_to_merge * count) count /= 2;
  return count;
}

std::vector<uint32_t> Pools::sizes() const {
  std::vector<uint32_t> sizes(count_);
  for (const auto& [name, member] : members_) {
    if (member.share.pools == count_) ++sizes[member.share.pool];
  }
  return sizes;
}

std::vector<Pools::Move> Pools::rebalance(bool has_heard_everyone) {
  count_ = best_count(has_heard_everyone);
  std::vector<uint32_t> size_of = sizes();
  std::vector<Move> moves;
  const auto move = [&](Member& member, uint32_t pool) {
    ++size_of[pool];
    const PoolShare share{pool, count_};
    moves.push_back({member.address, std::exchange(member.share, share), share});
  };
  for (auto& [name, member] : members_) {
    if (member.share.pools != count_) move(member, best_pool(member.number, member.share, size_of));
  }
  if (!moves.empty() || !has_heard_everyone) return moves;

  // A worker that changes pools must load other shards, so it does that only to close a gap of two.
  uint32_t smallest = std::ranges::min(size_of);
  for (auto& [name, member] : members_) {
    if (size_of[member.share.pool] < smallest + 2) continue;
    --size_of[member.share.pool];
    move(member, best_pool(member.number, {}, size_of));
    smallest = std::ranges::min(size_of);
  }
  return moves;
}

std::vector<uint32_t> Pools::empty_pools() const {
  const std::vector<uint32_t> size_of = sizes();
  std::vector<uint32_t> empty;
  for (uint32_t pool = 0; pool < count_; ++pool) {
    if (size_of[pool] == 0) empty.push_back(pool);
  }
  return empty;
}

}  // namespace patchcensus
