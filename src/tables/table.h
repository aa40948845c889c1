// The totals of a rectangle's closed patches, for each set of groups.
#pragma once

#include <memory>
#include <unordered_map>

#include "metrics/totals.h"
#include "tables/grouping.h"

namespace patchcensus::tables {

struct SetTotals {
  ClassTotals totals;  // Its largest patches have the code 0.
  std::array<uint64_t, digests_kept> digests{};

  void operator+=(const SetTotals& other);
};

// What is the same for all sets. It is counted apart from the patches, so the two check each other.
struct GroupCounts {
  std::map<Code, uint64_t> cells;  // By group.
  std::map<std::pair<Code, Code>, EdgeFaces> edges;
  uint64_t cells_inside = 0;  // Of a region's polygons, whether no-data or not.

  void operator+=(const GroupCounts& other);

  // Adds the edges and the no-data of `rect`, as a job with these codes has them.
  void add_to(Totals& totals, const Rect& rect, std::span<const Code> code_of_group) const;
};

class Table {
 public:
  // A table of merging groups has the sets of these alone. Others make no difference to it.
  explicit Table(Mask groups = 0) : groups_(groups) {}

  [[nodiscard]] Mask groups() const { return groups_; }

  // Null if the set has no closed patches.
  [[nodiscard]] const SetTotals* find(SetId set) const;
  [[nodiscard]] SetTotals& operator[](SetId set);

  void add(const Table& other);

 private:
  Mask groups_;  // Zero if they do not merge.
  std::vector<std::unique_ptr<SetTotals>> entries_;
};

// Calls `visit` with each set of some of these groups, under both rules.
void for_each_set(Mask groups, const auto& visit) {
  for (Mask some = groups; some != 0; some = (some - 1) & groups) {
    visit(some);
    visit(static_cast<Mask>(some | corners));
  }
}

// Adds closed patches up. Each is measured once, with the others that have its condition, and only
// the sums are then added to all the sets for which that condition holds.
class Tabulator {
 public:
  // Requires: `grouping` outlives it.
  Tabulator(const Grouping& grouping, const SizeMetrics& metrics)
      : grouping_(grouping), metrics_(metrics) {}

  // As in FateSink. Where groups do not merge, `in` is the patch's group and `out` is zero.
  void add(SetId in, Mask out, const Patch& patch);
  void add(const Table& table) { table_.add(table); }

  // It is called once, last.
  [[nodiscard]] Table take();

 private:
  struct Small {
    Place first;
    uint64_t area;
    uint64_t length;
    uint16_t cells;
    uint16_t half_faces;
    uint16_t half_upright_faces;
    uint16_t condition;
  };
  struct Condition {
    SetId in;
    Mask out;
  };

  uint16_t number_of(Condition condition);
  void measure_waiting();
  void measure(std::span<const Small> patches);
  void spread_over_sets();

  const Grouping& grouping_;
  SizeMetrics metrics_;
  Table table_;
  std::vector<Small> waiting_;
  std::vector<uint16_t> numbers_;  // Of conditions, counted from 1, by their digits in base 3.
  std::vector<Condition> conditions_;
  std::vector<std::unique_ptr<SetTotals>> sums_;  // By condition.
};

}  // namespace patchcensus::tables
