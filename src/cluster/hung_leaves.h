// Keeps tasks away from a worker whose reads hang (journal/hung-reads.md).
//
// One leaf that hangs proves little: a single file may be at fault, or the fault may be over. So
// the worker goes on, but while that leaf is still out, it presumes a hang after a second of
// silence. The leaves that hang in that way, with no success since, say how far the fault reaches:
//
//     They belong to           The worker gives back the tasks of
//     one job                  that job
//     several, on one map      all jobs on that map
//     several maps             all jobs
//
// That ends as soon as those leaves go on, or any leaf succeeds. A read may never return although
// the fault is mended, so now and then one leaf is let through as a trial.
#pragma once

#include <map>
#include <set>

#include "cluster/timing.h"
#include "exec/order.h"

namespace patchcensus {

// Leaves are known by numbers, which the caller chooses.
class HungLeaves {
 public:
  // Returns how long that leaf may be silent before it is presumed to hang.
  [[nodiscard]] Duration on_begin(const Order& order, Instant now);

  // `limit` is what on_begin returned.
  void on_hang(uint64_t leaf, const Order& order, Duration limit, Instant now);
  void on_life(uint64_t leaf);
  void on_success() { evidence_.clear(); }

  [[nodiscard]] bool keeps_away(const Order& order, Instant now) const;

 private:
  struct Evidence {
    std::string job_id;
    std::string map;
  };

  [[nodiscard]] bool reaches(const Order& order) const;
  [[nodiscard]] bool has_hung(const std::string& job_id) const;

  std::set<uint64_t> hanging_;
  std::map<uint64_t, Evidence> evidence_;
  Instant last_trial_;
};

}  // namespace patchcensus
