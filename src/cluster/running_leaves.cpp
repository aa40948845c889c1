#include "cluster/running_leaves.h"

#include "cluster/timing.h"

namespace patchcensus {

void RunningLeaves::start(const Order& order, Instant now) {
  leaves_[turn_of(order)] = {order.job_id, now + timing::long_leaf_age};
}

void RunningLeaves::end(const Order& order) {
  leaves_.erase(turn_of(order));
  for (auto& [place, search] : searches_) {
    if (search.turns.contains(turn_of(order))) search.seen.clear();
  }
}

std::set<std::string> RunningLeaves::jobs() const {
  std::set<std::string> jobs;
  for (const auto& [turn, leaf] : leaves_) jobs.insert(leaf.job_id);
  return jobs;
}

bool RunningLeaves::has_short_leaf(bool urgent, Instant now) const {
  return std::ranges::any_of(leaves_, [&](const auto& entry) {
    return entry.first.first == urgent && now < entry.second.long_at;
  });
}

bool RunningLeaves::has_room(bool urgent, Instant now) const {
  const auto is_alike = [&](const auto& entry) { return entry.first.first == urgent; };
  return std::ranges::count_if(leaves_, is_alike) < timing::most_users_per_worker &&
         !has_short_leaf(urgent, now);
}

bool RunningLeaves::can_start(const Order& order, Instant now) const {
  return has_room(order.urgent, now) && !leaves_.contains(turn_of(order));
}

bool RunningLeaves::waits_for_a_long_leaf(const Order& order, Instant now) const {
  const auto leaf = leaves_.find(turn_of(order));
  return leaf != leaves_.end() && now >= leaf->second.long_at;
}

Instant RunningLeaves::next_change(Instant now) const {
  Instant next = Instant::max();
  for (const auto& [turn, leaf] : leaves_) {
    if (leaf.long_at > now) next = std::min(next, leaf.long_at);
  }
  return next;
}

void RunningLeaves::note_deferred(const Task& task, Lane lane, Queue queue) {
  searches_[{lane, queue}].turns.insert(turn_of(task.order));
}

void RunningLeaves::note_put_back(const Task& task, Lane lane, Queue queue) {
  Search& search = searches_[{lane, queue}];
  if (search.seen.emplace(task.reply_to, task.ticket.lead, task.ticket.part).second) return;
  std::erase_if(search.turns, [&](const Turn& turn) { return !leaves_.contains(turn); });
  search.seen.clear();
}

bool RunningLeaves::is_searching(Lane lane, Queue queue) const {
  const auto search = searches_.find({lane, queue});
  return search != searches_.end() &&
         std::ranges::any_of(search->second.turns,
                             [&](const Turn& turn) { return !leaves_.contains(turn); });
}

}  // namespace patchcensus
