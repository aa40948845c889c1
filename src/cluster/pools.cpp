#include "cluster/pools.h"

#include <algorithm>
#include <bit>

namespace patchcensus {
namespace {

// The pools double at this average size, and halve below that one. The gap keeps a cluster whose
// size hovers near a limit from moving its data back and forth.
constexpr double size_to_split = 6;
constexpr double size_to_merge = 2.5;

// Workers are usually numbered machine by machine, so these pools span several machines.
uint32_t own_pool(uint32_t number, uint32_t count) {
  return number % count;
}

// When the pools double, a worker has the shards of either half of its old pool already. When they
// halve, it keeps its own. So it may go to each pool that is a multiple of this step away.
uint32_t step_between_choices(PoolShare old, uint32_t count) {
  return old.pools > 0 ? std::min(old.pools, count) : 1;
}

uint32_t smallest_choice(PoolShare old, const std::vector<uint32_t>& sizes) {
  const uint32_t step = step_between_choices(old, static_cast<uint32_t>(sizes.size()));
  uint32_t best = old.pool % step;
  for (uint32_t pool = best; pool < sizes.size(); pool += step) {
    if (sizes[pool] < sizes[best]) best = pool;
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
  const auto full_size = static_cast<size_t>(divide_up(std::ssize(members_), count_));
  for (auto& [name, member] : members_) {
    const uint32_t own = own_pool(member.number, count_);
    const uint32_t step = step_between_choices(member.share, count_);
    const bool is_a_choice = own % step == member.share.pool % step;
    if (member.share.pools != count_ && is_a_choice && size_of[own] < full_size) move(member, own);
  }
  for (auto& [name, member] : members_) {
    if (member.share.pools != count_) move(member, smallest_choice(member.share, size_of));
  }
  if (!moves.empty() || !has_heard_everyone) return moves;

  // A worker that changes pools must load other shards. So it does that only to go back to its own
  // pool if that is smaller, or else to close a gap of two.
  for (auto& [name, member] : members_) {
    const uint32_t own = own_pool(member.number, count_);
    if (size_of[own] >= size_of[member.share.pool]) continue;
    --size_of[member.share.pool];
    move(member, own);
  }
  if (!moves.empty()) return moves;
  uint32_t smallest = smallest_choice({}, size_of);
  for (auto& [name, member] : members_) {
    if (size_of[member.share.pool] < size_of[smallest] + 2) continue;
    --size_of[member.share.pool];
    move(member, smallest);
    smallest = smallest_choice({}, size_of);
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
