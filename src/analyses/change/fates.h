// What became of each patch of the earlier map, and where each patch of the later one came from.
//
//     before  F F F F F . F . . .      Two patches of different dates are *linked* if they are of
//     after   F F . F F . . . F F      one class and share a cell. Here the first patch has split,
//                                      the second is lost, and the last is new.
//
// A patch can have millions of links, but its fate depends only on whether it has none, one or
// several. So it keeps only the least and the greatest name among them.
#pragma once

#include "analyses/change/dates.h"

namespace patchcensus {

inline constexpr const char* fates_output = "fates";

// A patch, or as much of it as has been seen. Sizes are as Patch::size counts them.
struct LinkedPatch {
  Place first = 0;
  Code code = 0;
  uint64_t cells = 0;
  Uint128 size = 0;
  uint64_t shared_cells = 0;  // Those that have its class on the other map too.
  Uint128 shared_size = 0;
  Place least_link = UINT64_MAX;
  Place greatest_link = 0;

  void link(Place other, uint64_t more_cells, Uint128 more_size) {
    least_link = std::min(least_link, other);
    greatest_link = std::max(greatest_link, other);
    shared_cells += more_cells;
    shared_size += more_size;
  }
  void add(const LinkedPatch& piece);

  // 0, 1, or 2 for several.
  [[nodiscard]] size_t links() const {
    return shared_cells == 0 ? 0 : least_link == greatest_link ? 1 : 2;
  }

  auto fields() {
    return std::tie(first, code, cells, size, shared_cells, shared_size, least_link, greatest_link);
  }
};

// By LinkedPatch::links.
inline constexpr ByDate<std::array<const char*, 3>> fate_names{
    {{"lost", "continued", "split"}, {"new", "continued", "merged"}}};

// How many patches of each class met each fate.
struct FateTotals {
  struct Amount {
    uint64_t patches = 0;
    uint64_t cells = 0;
    Uint128 size = 0;

    auto fields() { return std::tie(patches, cells, size); }
  };

  std::map<Code, ByDate<std::array<Amount, 3>>> classes;  // And then by LinkedPatch::links.

  void add(const FateTotals& other);
  void write(Writer& out) const;
  static FateTotals read(Reader& in);

  // The result's "fates".
  [[nodiscard]] Json report(const CellSize& cell) const;
};

[[nodiscard]] TableSchema fate_schema();

// Counts whole patches, and lists them in the table. For one thread at a time.
class FateTable {
 public:
  // Requires: both outlive it.
  FateTable(const Inputs& inputs, Outputs& outputs) : inputs_(inputs), outputs_(outputs) {}

  [[nodiscard]] Result<> add(Date date, const LinkedPatch& patch);

  // Writes the rows that are still waiting.
  [[nodiscard]] Result<> flush();

  FateTotals totals;

 private:
  Result<> write(Date date, size_t links);

  const Inputs& inputs_;
  Outputs& outputs_;
  // A batch has one date and one fate, as a column of text is cheap only in long runs.
  ByDate<std::array<std::vector<LinkedPatch>, 3>> waiting_;
};

}  // namespace patchcensus
