#include "cluster/pools.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>

#include "base/bytes.h"
#include "base/text.h"
#include "cluster/map_order.h"

namespace patchcensus {
namespace {

// The pools double at this average size, and halve below that one. The gap keeps a cluster whose
// size hovers near a limit from moving its data back and forth. Pools of four that lose half of
// their workers stay as they are, since halving them would move a third of what the others hold.
constexpr double size_to_split = 6;
constexpr double size_to_merge = 2;

constexpr auto most_warm_maps = static_cast<std::ptrdiff_t>(MapOrder::most_maps);

// Consecutive workers fill the pools evenly, and keep half of their shards when the pools double,
// because a seat's pool is some number modulo the number of pools. Each seat shuffles the worker's
// number in its own way, so that two workers who share one pool seldom share another. The shuffle
// (Owen's scrambling) flips each bit by a hash of the bits above it, which keeps the pools even.
uint32_t own_pool(uint64_t number, uint64_t seat, uint64_t seats, uint32_t count) {
  constexpr uint64_t bits = 16;
  uint64_t shuffled = number;
  for (uint64_t bit = 0; bit < bits && seat > 0; ++bit) {
    const std::array key{number >> (bit + 1), bit, seat};
    shuffled ^= (checksum({reinterpret_cast<const char*>(key.data()), sizeof key}) & 1) << bit;
  }
  return (shuffled * seats + seat) % count;
}

}  // namespace

uint32_t number_of_worker(std::string_view name) {
  const auto number = parse_number<uint64_t>(name.substr(name.find_last_not_of("0123456789") + 1));
  return number.value_or(checksum(name));
}

// own_pool takes one member from each block of consecutive workers. The four blocks take turns, by
// those bits of the shard's number that do not choose the member within the block. By a hash alone,
// the fullest of 8 workers had 1.7 times its share of a country, and now has 1.25.
uint64_t keepers_rank(std::string_view name, uint32_t seats, uint32_t pools, uint32_t shard) {
  seats = std::min(seats, pools);
  const uint64_t block = uint64_t{number_of_worker(name)} * seats / pools;
  const bool has_turn = block % 4 == (shard % seats + shard / pools * seats) % 4;
  return rank_of(name, shard) >> 1 | (has_turn ? 0 : first_rank_out_of_turn);
}

// One round of moves. A step that returns true has moved a seat.
class Pools::Seating {
 public:
  explicit Seating(Pools& pools) : count_(pools.count_), size_of_(pools.sizes()) {
    for (auto& [name, member] : pools.members_) {
      const uint32_t seats = seats_for(member.cores);
      const PoolShare& old = member.share;
      for (uint32_t seat = 0; seat < seats; ++seat) {
        // When the pools double, a worker has the shards of either half of its old pool already.
        // When they halve, it keeps its own. So it may go to each pool that is a step away.
        const uint32_t step = old.pools > 0 ? std::min(old.pools, count_) : 1;
        seats_.push_back({.member = &member,
                          .index = seat,
                          .own = own_pool(member.number, seat, seats, count_),
                          .first_choice = old.pools > 0 ? old.seats[seat] % step : 0,
                          .step = step});
      }
    }
  }

  // For new workers, and for all when the number of pools has changed.
  // Until all are heard, a pool that looks too full may not be, so each seat gets its own pool.
  bool place_the_unseated(bool has_heard_everyone) {
    std::vector<Seat> unseated;
    std::ranges::copy_if(seats_, std::back_inserter(unseated),
                         [&](const Seat& seat) { return seat.member->share.pools != count_; });
    for (const Seat& seat : unseated) {
      Member& member = *seat.member;
      if (seat.index > 0) continue;
      moved_.emplace(member.address, std::pair(member.share, &member));
      member.share = {count_, std::vector(seats_for(member.cores), no_pool)};
    }
    const auto full_size = static_cast<size_t>(divide_up(std::ssize(seats_), count_));
    for (const Seat& seat : unseated) {
      const bool is_a_choice = seat.own % seat.step == seat.first_choice;
      if (is_a_choice && (size_of_[seat.own] < full_size || !has_heard_everyone))
        move(seat, seat.own);
    }
    for (const Seat& seat : unseated) {
      if (seat.pool() == no_pool) move(seat, best_choice(seat));
    }
    return !unseated.empty();
  }

  bool return_to_own_pools_if_smaller() {
    for (const Seat& seat : seats_) {
      if (size_of_[seat.own] < size_of_[seat.pool()] && keeps_apart(seat, seat.own))
        move(seat, seat.own);
    }
    return !moved_.empty();
  }

  void close_gaps_of_two() {
    uint32_t smallest = smallest_pool();
    for (const Seat& seat : seats_) {
      if (size_of_[seat.pool()] < size_of_[smallest] + 2 || !keeps_apart(seat, smallest)) continue;
      move(seat, smallest);
      smallest = smallest_pool();
    }
  }

  [[nodiscard]] std::vector<Move> moves() const {
    std::vector<Move> moves;
    moves.reserve(moved_.size());
    for (const auto& [address, change] : moved_)
      moves.push_back({address, change.first, change.second->share});
    return moves;
  }

 private:
  static constexpr uint32_t no_pool = UINT32_MAX;

  struct Seat {
    Member* member = nullptr;
    uint32_t index = 0;
    uint32_t own = 0;
    uint32_t first_choice = 0;
    uint32_t step = 1;

    [[nodiscard]] uint32_t& pool() const { return member->share.seats[index]; }
    [[nodiscard]] int64_t workers_seats_in(uint32_t pool) const {
      return std::ranges::count(member->share.seats, pool);
    }
  };

  // Two seats of one worker in a pool are only one copy of its shards.
  [[nodiscard]] static bool keeps_apart(const Seat& seat, uint32_t pool) {
    return seat.workers_seats_in(pool) < seat.workers_seats_in(seat.pool());
  }

  [[nodiscard]] uint32_t best_choice(const Seat& seat) const {
    const auto rank = [&](uint32_t pool) {
      return std::pair(seat.workers_seats_in(pool), size_of_[pool]);
    };
    uint32_t best = seat.first_choice;
    for (uint32_t pool = best; pool < count_; pool += seat.step) {
      if (rank(pool) < rank(best)) best = pool;
    }
    return best;
  }

  [[nodiscard]] uint32_t smallest_pool() const {
    return std::ranges::min_element(size_of_) - size_of_.begin();
  }

  void move(const Seat& seat, uint32_t pool) {
    moved_.try_emplace(seat.member->address, seat.member->share, seat.member);
    if (seat.pool() != no_pool) --size_of_[seat.pool()];
    ++size_of_[seat.pool() = pool];
  }

  uint32_t count_;
  std::vector<uint32_t> size_of_;
  std::vector<Seat> seats_;
  std::map<std::string, std::pair<PoolShare, const Member*>> moved_;  // With its share before.
};

bool Pools::hear(const Presence& worker) {
  const auto known = members_.find(worker.name);
  const bool is_new = known == members_.end();
  const size_t seats =
      seat_count_ + seats_for(worker.cores) - (is_new ? 0 : seats_for(known->second.cores));
  if (seats > max_seats || (is_new && members_.size() >= max_workers)) return false;
  seat_count_ = seats;
  core_count_ += worker.cores - (is_new ? 0 : known->second.cores);
  const bool is_sound = worker.share.is_sound_for(seats_for(worker.cores));
  Member heard{worker.address,
               worker.number,
               worker.cores,
               is_sound ? worker.share : PoolShare(),
               {worker.warmth.begin(),
                worker.warmth.begin() + std::min(std::ssize(worker.warmth), most_warm_maps)}};
  Member& member = members_[worker.name];
  if (member.address != heard.address || member.share != heard.share) {
    on_change_of_members();
  }
  member = std::move(heard);
  return true;
}

void Pools::keep_only(const std::function<bool(const std::string&)>& is_alive) {
  const auto is_dead = [&](const auto& member) { return !is_alive(member.first); };
  if (std::erase_if(members_, is_dead) == 0) return;
  on_change_of_members();
  seat_count_ = core_count_ = 0;
  for (const auto& [name, member] : members_) {
    seat_count_ += seats_for(member.cores);
    core_count_ += member.cores;
  }
}

void Pools::on_change_of_members() {
  checksums_of_partners_.clear();
  by_pool_.clear();
}

// At least those that partners_of wants, in the order of their names.
std::vector<const Pools::NamedMember*> Pools::members_near(const PoolShare& share) const {
  std::vector<const NamedMember*> near;
  if (members_.size() <= most_workers_who_know_all) {
    for (const NamedMember& each : members_) near.push_back(&each);
    return near;
  }
  if (by_pool_.empty()) {
    for (const NamedMember& each : members_) {
      for (const uint32_t pool : each.second.share.seats) by_pool_[pool].push_back(&each);
    }
  }
  for (const uint32_t pool : share.own_pools()) {
    if (const auto some = by_pool_.find(pool); some != by_pool_.end())
      near.insert(near.end(), some->second.begin(), some->second.end());
  }
  std::ranges::sort(near);
  near.erase(std::unique(near.begin(), near.end()), near.end());
  std::ranges::sort(near, {}, &NamedMember::first);
  return near;
}

LivePools Pools::live(const std::function<bool(const std::string&)>& is_heard) const {
  LivePools live{count_, empty_pools()};
  for (const auto& [name, member] : members_) {
    if (!is_heard(name)) continue;
    live.workers.push_back({name, member.address, member.cores, member.share.seats, member.warmth});
    if (member.share.pools != count_) live.workers.back().seats.clear();
  }
  return live;
}

std::vector<Partner> Pools::partners_of(const std::string& address, const PoolShare& share) const {
  std::vector<Partner> partners;
  const std::set<uint32_t> pools = share.own_pools();
  for (const NamedMember* each : members_near(share)) {
    const auto& [name, member] = *each;
    if (member.share.pools != share.pools || member.address == address) continue;
    const std::vector<uint32_t>& seats = member.share.seats;
    for (auto seat = seats.begin(); seat != seats.end(); ++seat) {
      const uint32_t pool = *seat;
      const bool is_wanted = members_.size() <= most_workers_who_know_all || pools.contains(pool);
      if (is_wanted && std::find(seats.begin(), seat, pool) == seat) {
        partners.push_back({pool, name, member.address, seats_for(member.cores)});
      }
    }
  }
  return partners;
}

uint64_t Pools::checksum_of_partners(const Presence& worker) {
  const auto [known, is_new] = checksums_of_partners_.try_emplace(worker.name);
  if (is_new) known->second = checksum_of(partners_of(worker.address, worker.share));
  return known->second;
}

// Each pack has one first copy, so the workers' counts add up. While they disagree on who is in a
// pool, two may count the same.
Warmth Pools::warmth_of(const std::string& map_folder) const {
  const uint64_t map = checksum(map_folder);
  Warmth sum;
  for (const auto& [name, member] : members_) {
    const auto own = std::ranges::find(member.warmth, map, &MapWarmth::map);
    if (own == member.warmth.end()) continue;
    if (own->packs_of_map == 0) return {.share = 1, .copies = 1};
    const auto packs = static_cast<double>(own->packs_of_map);
    sum.share += static_cast<double>(own->first_indexes) / packs;
    sum.copies += static_cast<double>(own->first_indexes + own->further_indexes) / packs;
  }
  const auto in_hundredths = [](double value) { return std::floor(100 * value + 1e-6) / 100; };
  return {in_hundredths(std::min(sum.share, 1.0)), in_hundredths(sum.copies)};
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
  const auto seats = static_cast<double>(seat_count_);
  while (count < max_automatic_pools && seats >= size_to_split * count) count *= 2;
  while (may_shrink && count > 1 && seats < size_to_merge * count) count /= 2;
  return count;
}

std::vector<uint32_t> Pools::sizes() const {
  std::vector<uint32_t> sizes(count_);
  for (const auto& [name, member] : members_) {
    if (member.share.pools != count_) continue;
    for (const uint32_t pool : member.share.seats) ++sizes[pool];
  }
  return sizes;
}

// A worker that changes pools must load other shards, so it is moved only for a good reason.
std::vector<Pools::Move> Pools::rebalance(bool has_heard_everyone) {
  count_ = best_count(has_heard_everyone);
  Seating seating(*this);
  if (!seating.place_the_unseated(has_heard_everyone) && has_heard_everyone &&
      !seating.return_to_own_pools_if_smaller()) {
    seating.close_gaps_of_two();
  }
  std::vector<Move> moves = seating.moves();
  if (!moves.empty()) on_change_of_members();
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
