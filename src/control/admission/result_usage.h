// How many bytes each user's ended jobs keep in the store: their results, patch tables and labelled
// maps, and the uploads that they were given, while those are in the trash.
//
// Each node keeps its own count, from listing each such folder once. A shared counter in the
// ledger would make every job's end contend with every other's. A node learns of its own large
// results at once, and of all others from the collector's rounds. So a user can pass the quota by
// what the other nodes store for them within a round. Every node learns of a purge at once.
//
// What failed imports have written is counted apart, since its owner cannot give it up any sooner.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "control/garbage/garbage.h"
#include "control/settings.h"
#include "ledger/live_records.h"
#include "store/store.h"

namespace patchcensus {

// Whether its result may be more than the head, which its control node writes.
[[nodiscard]] bool may_have_parts(const JobRecord& job);

class ResultUsage {
 public:
  ResultUsage(Loop& loop, KeyValue& ledger, Store& store)
      : loop_(loop), ledger_(ledger), store_(store) {}

  void on_inventory(const Inventory& inventory);
  void on_commit(const Transaction& transaction);
  void on_poll(const LiveRecords& live);

  [[nodiscard]] Result<> check_room(const std::string& user, const ControlSettings& settings) const;

  // Why that user's next import must wait for the collector, or an empty string.
  [[nodiscard]] std::string reason_to_delay_import(const std::string& user,
                                                   const ControlSettings& settings) const;

 private:
  struct Usage {
    std::string user;
    uint64_t bytes = 0;
    uint64_t failed_import_bytes = 0;
  };

  void measure_next();
  [[nodiscard]] Result<Usage> measure(const Suspect& suspect) const;  // Blocks.
  void record(const std::string& id, const Usage& usage);

  Loop& loop_;
  KeyValue& ledger_;
  Store& store_;
  std::map<std::string, Usage> by_id_;  // Of a job or an upload, or by a map's folder.
  std::map<std::string, Usage> by_user_;
  std::set<std::string> pending_imports_;  // At the last poll.
  std::deque<Suspect> just_ended_;         // These two wait to be measured, in this order.
  std::vector<Suspect> inventoried_;
  Revision purges_seen_ = absent;
  bool is_measuring_ = false;
};

}  // namespace patchcensus
