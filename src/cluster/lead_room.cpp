#include "cluster/lead_room.h"

#include <algorithm>
#include <numeric>

namespace patchcensus {
namespace {

// Such a lead keeps no leaf waiting, and should not wait for another user's large ones.
constexpr uint64_t small_bytes = 1 << 20;

// Of two that begin with the same leaf, the larger comes first.
bool comes_before(const LeadNeed& a, const LeadNeed& b) {
  return std::tie(a.order->submitted_ms, a.order->job_id, a.branch.first_leaf, b.branch.leaves) <
         std::tie(b.order->submitted_ms, b.order->job_id, b.branch.first_leaf, a.branch.leaves);
}

// Requires: `inner` does not come before `outer`.
bool lies_within(const LeadNeed& inner, const LeadNeed& outer) {
  return inner.order->job_id == outer.order->job_id &&
         inner.branch.first_leaf - outer.branch.first_leaf < outer.branch.leaves;
}

}  // namespace

std::vector<bool> leads_that_fit(const std::vector<LeadNeed>& leads, uint64_t room_bytes) {
  std::vector<size_t> in_order(leads.size());
  std::iota(in_order.begin(), in_order.end(), 0);
  std::ranges::stable_sort(in_order,
                           [&](size_t a, size_t b) { return comes_before(leads[a], leads[b]); });
  std::vector<bool> fits(leads.size());
  uint64_t bytes = 0;
  bool is_on_first_path = true;
  const LeadNeed* before = nullptr;
  for (const size_t i : in_order) {
    const LeadNeed& lead = leads[i];
    is_on_first_path &= before == nullptr || lies_within(lead, *before);
    bytes += lead.bytes;
    fits[i] = is_on_first_path || bytes <= room_bytes || lead.bytes < small_bytes;
    before = &lead;
  }
  return fits;
}

}  // namespace patchcensus
