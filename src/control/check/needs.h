// What the ledger needs from the store: every object of a map, a set of regions or a result, also
// in the trash, and of a pending job's input; the long requests of ended jobs; and the lists of the
// last take-over.
//
// A record names only the first object, such as a map's manifest. Reading that one gives the rest.
// Each object is read by the code that a job or a download would use. These functions block.
#pragma once

#include <functional>
#include <set>

#include "ledger/records.h"
#include "store/store.h"

namespace patchcensus {

// What some objects are needed for.
struct Purpose {
  std::string name;        // Such as "the map land".
  std::string folder;      // Or a key. It tells this purpose from all others.
  std::string result_key;  // For what an ended job has: that job's key in the ledger.
};

struct Need {
  // Fails unless the object is whole. Gives the objects that it names.
  using Verify = std::function<Result<std::vector<Need>>(Store&)>;

  std::shared_ptr<const Purpose> purpose;
  std::string key;
  Verify verify;
};

// The first object of an item of the trash.
[[nodiscard]] Need need_of(const TrashRecord& item);

// The first objects of all but results, as of one moment.
[[nodiscard]] Result<std::vector<Need>> live_needs(KeyValue& ledger);

struct ResultNeeds {
  std::vector<Need> needs;
  std::string next_page;  // Empty after the last.
};

// The first objects of some hundreds of results. `page` is empty for the first page.
[[nodiscard]] Result<ResultNeeds> result_needs(KeyValue& ledger, const std::string& page);

// The folders of those that the ledger still has now.
[[nodiscard]] Result<std::set<std::string>> still_needed(KeyValue& ledger,
                                                         const std::vector<Need>& needs);

}  // namespace patchcensus
