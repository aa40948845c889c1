#include "control/scheduling/fair_share.h"

#include <algorithm>
#include <tuple>

namespace patchcensus {
namespace {

struct Share {
  uint32_t running = 0;
  const Contender* oldest_waiting = nullptr;
};

std::map<std::string_view, Share> shares_of(std::span<const Contender> jobs) {
  std::map<std::string_view, Share> shares;
  for (const Contender& job : jobs) {
    Share& share = shares[job.user];
    if (job.running) {
      ++share.running;
    } else if (!share.oldest_waiting || job.created < share.oldest_waiting->created) {
      share.oldest_waiting = &job;
    }
  }
  return shares;
}

}  // namespace

std::optional<std::string> FairShare::take_next(std::span<const Contender> jobs, uint32_t slots) {
  const auto running = std::ranges::count(jobs, true, &Contender::running);
  const int64_t free_slots = 2 * int64_t{slots} - running;
  const Contender* best = nullptr;
  std::tuple<uint32_t, uint64_t, Revision> best_rank;
  for (const auto& [user, share] : shares_of(jobs)) {
    if (!share.oldest_waiting || share.running >= free_slots) continue;
    const auto turn = last_turn_.find(user);
    const std::tuple rank{share.running, turn == last_turn_.end() ? 0 : turn->second,
                          share.oldest_waiting->created};
    if (!best || rank < best_rank) std::tie(best, best_rank) = std::tie(share.oldest_waiting, rank);
  }
  if (!best) return std::nullopt;
  last_turn_[std::string(best->user)] = ++turns_;
  return std::string(best->job_id);
}

uint64_t place_in_queue(std::span<const Contender> jobs, const Contender& job) {
  struct Queued {
    uint64_t all = 0;
    uint64_t older = 0;
  };
  std::map<std::string_view, Queued> by_user;
  for (const Contender& other : jobs) {
    if (other.running) continue;
    Queued& queued = by_user[other.user];
    ++queued.all;
    // Jobs that were committed in one batch start in the order of their ids.
    if (std::tie(other.created, other.job_id) < std::tie(job.created, job.job_id)) ++queued.older;
  }
  // Each user starts one job in each round, and within a round the older go first.
  const uint64_t rounds = by_user[job.user].older;
  uint64_t place = 1;
  for (const auto& [user, queued] : by_user) {
    place += std::min(queued.all, rounds) + (queued.older > rounds ? 1 : 0);
  }
  return place;
}

}  // namespace patchcensus
