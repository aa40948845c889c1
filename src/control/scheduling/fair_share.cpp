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

QueueOrder::QueueOrder(std::span<const Contender> jobs) {
  for (const Contender& job : jobs) {
    if (!job.running) by_user_[std::string(job.user)].emplace_back(job.created, job.job_id);
  }
  for (auto& [user, queue] : by_user_) std::ranges::sort(queue);
}

// Each user starts one job in each round, and within a round the older go first.
uint64_t QueueOrder::place_of(const Contender& job) const {
  const auto older_in = [age = Age(job.created, job.job_id)](const std::vector<Age>& queue) {
    return static_cast<uint64_t>(std::ranges::lower_bound(queue, age) - queue.begin());
  };
  const auto own = by_user_.find(job.user);
  const uint64_t rounds = own == by_user_.end() ? 0 : older_in(own->second);
  uint64_t place = 1;
  for (const auto& [user, queue] : by_user_) {
    place += std::min<uint64_t>(queue.size(), rounds) + (older_in(queue) > rounds ? 1 : 0);
  }
  return place;
}

}  // namespace patchcensus
