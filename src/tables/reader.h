// Reads a map's stored tables. Whatever they lack, or whatever is wrong with them, the caller gets
// nothing and counts from the cells. Damage is reported with note_bad_derived.
#pragma once

#include "grid/reclass.h"
#include "store/derived.h"
#include "tables/head.h"

namespace patchcensus::tables {

struct LandscapeTotals {
  Totals totals;
  uint64_t cells_inside = 0;  // As in GroupCounts.
};

// For the jobs with one reclass and one rule.
class StoredTables {
 public:
  // Reads the head. Requires: `store` and `map` outlive this.
  [[nodiscard]] static std::optional<StoredTables> open(Store& store,
                                                        std::span<const Derived> derived,
                                                        const PackedMap& map,
                                                        const Reclass& reclass, Connectivity rule);

  [[nodiscard]] const Head& head() const { return head_; }

  // For each of these landscapes of the head, in one round trip. They have passed is_conserved.
  [[nodiscard]] std::vector<std::optional<LandscapeTotals>> totals_of(
      std::span<const size_t> landscapes) const;

 private:
  class Reads;

  StoredTables(Store& store, std::string folder, const PackedMap& map, Head head)
      : store_(&store), folder_(std::move(folder)), map_(&map), head_(std::move(head)) {}

  Store* store_;
  std::string folder_;
  const PackedMap* map_;
  Head head_;
  std::vector<Code> code_of_class_;
  Connectivity rule_ = Connectivity::eight;
};

}  // namespace patchcensus::tables
