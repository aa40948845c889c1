// What a restored ledger calls dead may be live in another history: in a newer backup, or in the
// ledger that it replaced. There a pending job has ended with another attempt, an open upload has
// become a job's input, and a map has come back from the trash.
//
// So a take-over puts all that is in the store on *hold*, for the time that the trash gives. Until
// then the collector removes none of it, unless a user purges it. Whoever restored the wrong backup
// has that long to restore the right one. These functions block.
#pragma once

#include <set>
#include <string>

#include "control/settings.h"
#include "ledger/records.h"
#include "store/store.h"

namespace patchcensus {

inline constexpr const char* held_key = "held";

// Requires: no other take-over has this id.
[[nodiscard]] Result<> hold_present_folders(Store& store, const std::string& take_over_id);

// Those that are still on hold, each as an area and an id, such as "results/5f3a9c0e12b47d68".
//
// The first call after a take-over starts the hold's time on the ledger's clock. It also reviews
// the trash, whose times went back with that clock: an item whose files have been collected since
// leaves it, and any other stays for as long as the hold, as does an expired result. An item that
// lacks objects, as in a faulty copy of the store, is listed apart. `store check` names them, and
// it can be restored once they are back.
[[nodiscard]] Result<std::set<std::string>> folders_on_hold(KeyValue& ledger, Store& store,
                                                            const ControlSettings& settings);

struct HeldFolders {
  std::string take_over_id;
  std::set<std::string> folders;

  [[nodiscard]] bool has_result_of(const JobRecord& job) const;
};

// What the last take-over found, whether or not that is still on hold.
[[nodiscard]] Result<std::optional<HeldFolders>> read_held(Store& store);

}  // namespace patchcensus
