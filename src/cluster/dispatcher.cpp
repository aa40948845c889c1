#include "cluster/dispatcher.h"

#include "cluster/pools.h"
#include "index/map_index.h"

namespace patchcensus {
namespace {

constexpr size_t most_strangers = 16;

Candidates::Workers strangers_to(const LivePools& pools, std::optional<uint32_t> pool,
                                 uint64_t first) {
  Candidates::Workers strangers;
  for (size_t i = 0; i < pools.workers.size() && strangers.size() < most_strangers; ++i) {
    const LiveWorker& worker = pools.workers[(first + i) % pools.workers.size()];
    if (!pool || std::ranges::count(worker.seats, *pool) == 0) strangers.push_back(&worker);
  }
  return strangers;
}

bool makes_offers(const Order& order) {
  return order.form == OrderForm::job && !order.urgent;
}

enum class Holding { nothing, soon, cells, all };

// Less than a pack has no use for an index.
Holding holding_of(const LiveWorker& worker, const Part& part, uint64_t map) {
  const auto warmth = std::ranges::find(worker.warmth, map, &MapWarmth::map);
  const uint64_t bit = MapWarmth::bit_of(part.shard);
  if (warmth == worker.warmth.end()) return Holding::nothing;
  if ((warmth->shards_with_cells & bit) == 0)
    return (warmth->first_copies & bit) != 0 ? Holding::soon : Holding::nothing;
  const bool needs_index = part.branch.rect.cell_count() >= pack_side * pack_side;
  return needs_index && (warmth->shards_with_indexes & bit) == 0 ? Holding::cells : Holding::all;
}

}  // namespace

// The homes are the members that have most of the shard. While the pool warms, they may be former
// members. While nobody has the shard, only the keeper of its first copy is a home. So a cold map
// is read from the store once, into the caches where it belongs.
Candidates candidates_for(const LivePools& pools, const Part& part, uint64_t map, bool needs_cache,
                          uint64_t turn) {
  if (!part.branch.is_leaf()) return {.homes = strangers_to(pools, std::nullopt, turn)};
  const uint32_t pool = pools.heir_of(part.pool);
  std::vector<std::pair<uint64_t, const LiveWorker*>> members;
  for (const uint32_t place : pools.members_of(pool)) {
    const LiveWorker& worker = pools.workers[place];
    members.emplace_back(
        keepers_rank(worker.name, worker.seats.size(), std::max(pools.count, 1U), part.shard),
        &worker);
  }
  std::ranges::sort(members);
  Candidates found{.strangers =
                       strangers_to(pools, pool, rank_of("", part.shard) + turn * most_strangers)};
  if (members.empty()) return {.homes = std::move(found.strangers)};
  Holding most = Holding::nothing;
  const auto consider = [&](const LiveWorker& worker, Holding holding) {
    if (holding > most) found.homes.clear();
    most = std::max(most, holding);
    if (holding == most && (found.homes.empty() || holding > Holding::nothing || !needs_cache))
      found.homes.push_back(&worker);
  };
  for (size_t copy = 0; const auto& [rank, member] : members) {
    const bool is_warm = copy++ < whole_copies_of(member->warmth, map);
    consider(*member, is_warm ? Holding::all : holding_of(*member, part, map));
  }
  for (size_t i = 0; needs_cache && most < Holding::all && i < pools.workers.size(); ++i) {
    const Holding holding = holding_of(pools.workers[i], part, map);
    if (holding > most) consider(pools.workers[i], holding);
  }
  for (const auto& [rank, member] : members) {
    if (std::ranges::count(found.homes, member) == 0) found.partners.push_back(member);
  }
  found.have_homes_cells = needs_cache && most > Holding::nothing;
  return found;
}

void deal(Candidates& candidates, uint64_t number) {
  Candidates::Workers& homes = candidates.homes;
  if (homes.empty()) return;
  // In the order of their names, which is the same for all the shards of a pool.
  std::ranges::sort(homes);
  std::rotate(homes.begin(), homes.begin() + static_cast<ptrdiff_t>(number % homes.size()),
              homes.end());
}

Dispatcher::Credit::Credit(Dispatcher& dispatcher, const LiveWorker& to, const Order& order,
                           bool is_leaf, bool spare)
    : worker(to.address),
      is_spare(spare),
      dispatcher_(dispatcher),
      peer_(dispatcher.peer_of(to)),
      share_(order.user, priority_of(order)),
      is_urgent_(order.urgent),
      is_leaf_(is_leaf),
      is_offer_(spare && makes_offers(order)),
      since_(dispatcher.now_) {
  if (is_offer_) dispatcher.next_offer_at_ = since_ + dispatcher.pause_of_offers_;
  ++peer_.tasks;
  if (!is_leaf_) return;
  ++peer_.leaves[share_];
  ++peer_.loads[share_.second].ours;
}

Dispatcher::Credit::~Credit() {
  if (deposit_) {
    Duration& budget = dispatcher_.hedge_budget_[is_urgent_];
    budget = std::max(budget + *deposit_ - (dispatcher_.loop_.now() - since_),
                      -timing::most_hedge_budget);
  }
  --peer_.tasks;
  stop_counting();
}

void Dispatcher::Credit::stop_counting() {
  if (!std::exchange(is_leaf_, false)) return;
  if (--peer_.leaves[share_] == 0) peer_.leaves.erase(share_);
  --peer_.loads[share_.second].ours;
  if (peer_.lines.empty()) return;
  dispatcher_.loop_.after({}, [&all = dispatcher_, which = worker] { all.offer_room_of(which); });
}

void Dispatcher::Credit::on_load(uint32_t leaves) {
  Load& load = peer_.loads[share_.second];
  load.theirs = leaves - std::min(leaves, load.ours);
  load.known_until = dispatcher_.loop_.now() + timing::load_holds_for(is_urgent_);
}

void Dispatcher::Credit::on_busy() {
  on_load(peer_.loads[share_.second].ours + peer_.cores);
  if (!std::exchange(is_offer_, false)) return;
  Duration& pause = dispatcher_.pause_of_offers_;
  pause = std::clamp(2 * pause, timing::shortest_pause_of_offers, timing::longest_pause_of_offers);
  dispatcher_.next_offer_at_ = dispatcher_.loop_.now() + pause;
}

void Dispatcher::Credit::on_acceptance() {
  if (!std::exchange(is_offer_, false)) return;
  dispatcher_.pause_of_offers_ /= 2;
  dispatcher_.next_offer_at_ = Instant::min();
}

void Dispatcher::Credit::on_answer() {
  if (dispatcher_.loop_.now() >= peer_.aside_until) peer_.strikes /= 2;
}

// All the tasks that a worker holds are let down together, which is one fault.
void Dispatcher::Credit::set_worker_aside(uint32_t strikes) {
  const Instant now = dispatcher_.loop_.now();
  if (now < peer_.aside_until) return;
  peer_.strikes = std::min(peer_.strikes + strikes, timing::most_strikes);
  peer_.aside_until = now + timing::set_aside_for(peer_.strikes);
}

std::shared_ptr<Dispatcher::Credit> Dispatcher::choose(const Wish& wish) {
  now_ = loop_.now();
  forget_unused_peers();
  const auto credit_for = [&](const LiveWorker* worker, bool is_spare) {
    return worker ? std::make_shared<Credit>(*this, *worker, wish.order, wish.is_leaf, is_spare)
                  : nullptr;
  };
  const auto& [homes, partners, strangers, have_homes_cells] = wish.candidates;
  const auto has_it = [&](const LiveWorker* home) { return !wish.setbacks_of(home->address); };
  bool has_fit_worker = false;
  for (const Candidates::Workers* workers : {&homes, &partners, &strangers}) {
    if (wish.stays_home && workers != &homes &&
        (has_fit_worker || std::ranges::any_of(homes, has_it)))
      return nullptr;
    if (!wish.may_spill && (has_fit_worker || workers == &strangers)) break;
    const bool is_spare = wish.is_spare || has_fit_worker;
    if (is_spare && makes_offers(wish.order) && now_ < next_offer_at_) return nullptr;
    if (const LiveWorker* worker = least_loaded(*workers, wish, is_spare, has_fit_worker))
      return credit_for(worker, is_spare);
  }
  return has_fit_worker || wish.is_spare ? nullptr : credit_for(least_bad(wish), false);
}

void Dispatcher::on_task_done(bool urgent, Duration took) {
  usual_time_[urgent] += (std::min(took, hedge_after(urgent)) - usual_time_[urgent]) / 32;
  Duration& budget = hedge_budget_[urgent];
  budget = std::min(budget + took / timing::time_per_hedge_time, timing::most_hedge_budget);
}

// A hedge pays a deposit, and at its end what it has taken. So hedges that help soon go on, while
// those that meet the same slow store use up the budget.
std::shared_ptr<Dispatcher::Credit> Dispatcher::choose_for_hedge(Wish wish) {
  Duration& budget = hedge_budget_[wish.order.urgent];
  wish.is_spare = true;
  auto credit = budget > Duration{} ? choose(wish) : nullptr;
  if (credit) budget -= credit->deposit_.emplace(hedge_after(wish.order.urgent));
  return credit;
}

// The first worker that is mostly idle is taken at once, since it remembers most about the place.
const LiveWorker* Dispatcher::least_loaded(const Candidates::Workers& workers, const Wish& wish,
                                           bool is_spare, bool& has_fit_worker) {
  const LiveWorker* best = nullptr;
  double least = 0;
  for (const LiveWorker* worker : workers) {
    const Peer& peer = peer_of(*worker);
    if (!is_fit(*worker, peer, wish)) continue;
    has_fit_worker = true;
    const double load =
        static_cast<double>(wish.is_leaf ? load_of(peer, priority_of(wish.order)) : peer.tasks) /
        peer.cores;
    if (load == 0 || (wish.is_leaf && load < 0.5)) return worker;
    const bool has_room = !wish.is_leaf || (is_spare ? load < 1 : has_credit(peer, wish.share()));
    if (has_room && (best == nullptr || load < least))
      std::tie(best, least) = std::pair(worker, load);
  }
  return best;
}

// When every worker has let us down, they take turns.
const LiveWorker* Dispatcher::least_bad(const Wish& wish) {
  const LiveWorker* best = nullptr;
  std::pair<uint32_t, uint32_t> least{UINT32_MAX, 0};
  const auto& [homes, partners, strangers, have_homes_cells] = wish.candidates;
  for (const Candidates::Workers* workers : {&homes, &partners, &strangers}) {
    if (!wish.may_spill && workers == &strangers) break;
    for (const LiveWorker* worker : *workers) {
      const Peer& peer = peer_of(*worker);
      const auto setbacks = wish.setbacks_of(worker->address);
      if (!setbacks || (wish.is_leaf && !has_credit(peer, wish.share()))) continue;
      const std::pair badness(*setbacks, workers == &homes ? peer.strikes : UINT32_MAX);
      if (badness < least) std::tie(best, least) = std::pair(worker, badness);
    }
  }
  return best;
}

Dispatcher::Peer& Dispatcher::peer_of(const LiveWorker& worker) {
  Peer& peer = peers_[worker.address];
  peer.cores = std::clamp(worker.cores, 1U, max_worker_cores);
  peer.used = now_;
  return peer;
}

uint32_t Dispatcher::load_of(const Peer& peer, Priority priority) const {
  const auto found = peer.loads.find(priority);
  if (found == peer.loads.end()) return 0;
  const Load& load = found->second;
  return load.ours + (now_ < load.known_until ? load.theirs : 0);
}

// In a worker that is full, each user may still have an equal part.
bool Dispatcher::has_credit(const Peer& peer, const Share& share) const {
  const Priority priority = share.second;
  const auto own = peer.leaves.find(share);
  const uint32_t enough = timing::enough_leaves(peer.cores, priority == Priority::urgent);
  const uint32_t load = load_of(peer, priority);
  if (own == peer.leaves.end() || load < enough) return true;
  const size_t users = std::ranges::count_if(
      peer.leaves, [&](const auto& entry) { return entry.first.second == priority; });
  return own->second * (users + (load > peer.loads.at(priority).ours ? 1 : 0)) < enough;
}

bool Dispatcher::is_fit(const LiveWorker& worker, const Peer& peer, const Wish& wish) const {
  const bool is_aside = now_ < peer.aside_until || (peer.strikes > 1 && peer.tasks > 0);
  const bool is_excused = wish.stays_home && peer.strikes < timing::strikes_for_silence;
  return (!is_aside || is_excused) && wish.setbacks_of(worker.address) == 0U;
}

bool Dispatcher::wait(const Wish& wish, const Ticket& ticket, const Offer& offer) {
  const auto& [homes, partners, strangers, have_homes_cells] = wish.candidates;
  bool is_in_line = false;
  bool has_fit_worker = false;
  for (const Candidates::Workers* workers : {&homes, &partners, &strangers}) {
    if (is_in_line || wish.is_spare) break;
    if (workers == &strangers && (has_fit_worker || !wish.may_spill)) break;
    for (const LiveWorker* worker : *workers) {
      Peer& peer = peer_of(*worker);
      if (!is_fit(*worker, peer, wish)) continue;
      has_fit_worker = true;
      if (has_credit(peer, wish.share())) continue;
      peer.lines[wish.share()].try_emplace({ticket.lead, ticket.part}, Waiting{offer, wish.due});
      is_in_line = true;
    }
  }
  return is_in_line;
}

// A task that is told either takes the credit, or does not come back to this line.
void Dispatcher::offer_room_of(const std::string& worker) {
  Peer& peer = peers_[worker];
  for (;;) {
    peer.used = now_ = loop_.now();
    auto its_line = peer.lines.end();
    Line::iterator first;
    const auto rank_of = [](Line::iterator task) {
      return std::pair(*task->second.due, task->first);
    };
    for (auto line = peer.lines.begin(); line != peer.lines.end(); ++line) {
      if (!has_credit(peer, line->first)) continue;
      for (auto task = line->second.begin(); task != line->second.end();
           task = line->second.upper_bound({task->first.first, UINT32_MAX})) {
        if (its_line == peer.lines.end() || rank_of(task) < rank_of(first))
          std::tie(its_line, first) = std::pair(line, task);
      }
    }
    if (its_line == peer.lines.end()) return;
    const auto entry = its_line->second.extract(first);
    if (its_line->second.empty()) peer.lines.erase(its_line);
    entry.mapped().offer();
  }
}

void Dispatcher::forget_unused_peers() {
  if (now_ < forget_at_) return;
  forget_at_ = now_ + timing::forget_worker_after;
  std::erase_if(peers_, [&](const auto& entry) {
    return entry.second.tasks == 0 && now_ - entry.second.used > timing::forget_worker_after;
  });
}

}  // namespace patchcensus
