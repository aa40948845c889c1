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

  [[nodiscard]] bool has_whole_sizes() const { return !legends_for_sizes().empty(); }

  // The whole patches on the rims of these packs (tables/whole_patches.h), in one round trip. A
  // pack may come several times, with other classes each time, or not at all.
  [[nodiscard]] std::vector<Summary> wholes_on_rims(std::span<const Rect> packs,
                                                    const Frame& frame) const;

  // Leaves in the cache what that would read for each of these maps, which may be null.
  static void fetch_wholes_ahead(Store& store,
                                 std::span<const std::shared_ptr<const PackedMap>> maps,
                                 std::span<const std::vector<Derived>> derived,
                                 const Reclass& reclass, Connectivity rule,
                                 std::span<const Rect> packs);

 private:
  class Reads;

  StoredTables(Store& store, std::string folder, const PackedMap& map, Head head)
      : store_(&store), folder_(std::move(folder)), map_(&map), head_(std::move(head)) {}

  // For each grouping that the job needs, the code of each group. Empty if any class is lacking.
  [[nodiscard]] std::map<size_t, std::vector<Code>> legends_for_sizes() const;

  struct SizesRead {
    Rect pack;
    Rect stored;  // The pack, or a square round it.
    size_t grouping = 0;
  };
  // It appends their objects to `ranges`.
  std::vector<SizesRead> list_sizes(std::span<const Rect> packs,
                                    std::vector<StoreRange>& ranges) const;

  Store* store_;
  std::string folder_;
  const PackedMap* map_;
  Head head_;
  std::vector<Code> code_of_class_;
  Connectivity rule_ = Connectivity::eight;
};

}  // namespace patchcensus::tables
