#include "cluster/sharing.h"

#include <algorithm>

namespace patchcensus {

// One user runs at most one ordinary and one urgent leaf on each core. No user holds more places
// than are left free, so the next user finds one. Urgent leaves take the cores of other leaves as
// those end, all but a quarter and one for each user, since on a shared core each would take twice
// as long. The leaves of large queries are short, so they do not crowd the cores even without
// those.
bool has_turn(const Order& order, const std::list<Order>& running, uint32_t cores) {
  if (order.gives_way) return running.size() < cores;
  size_t all = 0;
  size_t own = 0;
  size_t alike = 0;
  size_t ordinary = 0;
  for (const Order& other : running) {
    if (other.gives_way) continue;
    ++all;
    own += other.user == order.user ? 1 : 0;
    alike += other.user == order.user && other.urgent == order.urgent ? 1 : 0;
    ordinary += other.urgent ? 0 : 1;
  }
  if (!order.urgent && own >= cores && 4 * alike >= cores) return false;
  const bool yields = ordinary < all || order.form != OrderForm::job;
  if (!order.urgent && yields && all >= cores && 4 * ordinary >= cores && alike > 0) {
    return false;
  }
  // On a cold cache, the leaves of a portal's large queries would keep out its small ones.
  const size_t held = order.urgent && order.form != OrderForm::job ? alike : own;
  return alike < cores && held + running.size() < size_t{most_leaves_per_core} * cores;
}

}  // namespace patchcensus
