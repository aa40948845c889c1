#include "cluster/hung_leaves.h"

#include <algorithm>

namespace patchcensus {
namespace {

// Imports read no map, and count as if they shared one.
std::string map_of(const Order& order) {
  return order.map_folders.empty() ? "" : order.map_folders.front();
}

}  // namespace

Duration HungLeaves::on_begin(const Order& order, Instant now) {
  if (reaches(order)) last_trial_ = now;
  return hanging_.empty() ? timing::stuck_limit : timing::stuck_limit_after_a_hang;
}

void HungLeaves::on_hang(uint64_t leaf, const Order& order, Duration limit, Instant now) {
  hanging_.insert(leaf);
  if (limit == timing::stuck_limit) return;
  evidence_[leaf] = {order.job_id, map_of(order)};
  last_trial_ = now;
}

void HungLeaves::on_life(uint64_t leaf) {
  hanging_.erase(leaf);
  evidence_.erase(leaf);
}

bool HungLeaves::keeps_away(const Order& order, Instant now) const {
  return reaches(order) && now - last_trial_ < timing::trial_after(has_hung(order.job_id));
}

bool HungLeaves::reaches(const Order& order) const {
  if (evidence_.empty()) return false;
  const Evidence& first = evidence_.begin()->second;
  return has_hung(order.job_id) || std::ranges::any_of(evidence_, [&](const auto& entry) {
           const Evidence& other = entry.second;
           return other.job_id != first.job_id &&
                  (other.map != first.map || other.map == map_of(order));
         });
}

bool HungLeaves::has_hung(const std::string& job_id) const {
  return std::ranges::any_of(evidence_,
                             [&](const auto& entry) { return entry.second.job_id == job_id; });
}

}  // namespace patchcensus
