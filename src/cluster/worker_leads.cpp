// How a worker leads branches, and makes room in memory among them.
#include "cluster/lead_room.h"
#include "cluster/worker.h"

namespace patchcensus {

void Worker::start_lead(Held& held) {
  const auto on_end = [this, &held](Result<Product> outcome) {
    if (!outcome && is_short_of_room(outcome.error())) put_leads_aside();
    if (outcome) outcome->effort += held.effort_so_far;
    if (const auto passes = held.lead->passes_so_far; outcome && passes && passes->next_pass) {
      held.task.order.carried = *passes->next_pass;
      held.passes_so_far = passes;
      held.effort_so_far = outcome->effort;
      held.lead.reset();
      return carry_on();
    }
    report(held, std::move(outcome));
    release_if([&](const Held& other) { return &other == &held; });
  };
  held.lead = leads_.start(held.lane, held.task.order, held.task.plan, held.task.branch, on_end,
                           std::make_shared<LivePools>(held.task.pools), held.share_scope());
  held.lead->passes_so_far = held.passes_so_far;
  held.lead->turn = held.task.turn;
}

// They get half of the limit on all tasks, which leaves room for any one task below the ceiling.
std::vector<std::pair<Worker::Held*, bool>> Worker::leads_and_whether_they_fit() {
  std::vector<std::pair<Held*, bool>> leads;
  std::vector<LeadNeed> needs;
  for (Held& held : held_) {
    if (!held.lead && !held.is_put_aside) continue;
    if (held.lead) held.lead_bytes = std::max(held.lead_bytes, held.lead->waiting_bytes());
    leads.emplace_back(&held, false);
    needs.push_back({&held.task.order, held.task.branch, held.lead_bytes});
  }
  const std::vector<bool> fits = leads_that_fit(needs, limit_of_all_tasks_bytes() / 2);
  for (size_t i = 0; i < leads.size(); ++i) leads[i].second = fits[i];
  return leads;
}

// They lose their work, so this is done only once a task has found no room. Those that stay release
// their polygons. Says whether that has made any room.
bool Worker::put_leads_aside() {
  bool has_made_room = false;
  for (const auto& [held, fits] : leads_and_whether_they_fit()) {
    if (!held->lead || held->lead->waiting_bytes() == 0) continue;
    if (fits) {
      has_made_room |= held->lead->release_polygons();
      continue;
    }
    held->lead.reset();
    held->is_put_aside = has_made_room = true;
  }
  return has_made_room;
}

void Worker::resume_leads() {
  if (std::ranges::none_of(held_, &Held::is_put_aside)) return;
  for (const auto& [held, fits] : leads_and_whether_they_fit()) held->is_put_aside &= !fits;
}

}  // namespace patchcensus
