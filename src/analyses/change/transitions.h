// The transition matrix: how many cells went from each class to each other.
//
//     before  F F F W W       Along both maps at once, the pair of classes stays the same for a
//     after   F F U U W       stretch. Each stretch is one addition: FF 2, FU 1, WU 1 and WW 1.
//
// No-data counts as a class.
#pragma once

#include "analyses/change/dates.h"
#include "grid/row_span.h"

namespace patchcensus {

// A size is as Patch::size counts it: cells, or true area on a longitude/latitude map.
struct Transitions {
  struct Amount {
    uint64_t cells = 0;
    Uint128 size = 0;
  };

  // By the class before and the class after, both after the reclass. No amount is zero.
  std::map<std::pair<Code, Code>, Amount> amounts;

  void add(Code from, Code to, Amount more) {
    Amount& amount = amounts[{from, to}];
    amount.cells += more.cells;
    amount.size += more.size;
  }

  void add(const Transitions& other);
  void write(Writer& out) const;
  static Transitions read(Reader& in);
};

// Adds the transitions of the cells of `rect`.
[[nodiscard]] Result<> count_transitions(const Inputs& inputs, const Rect& rect,
                                         Transitions& transitions);

// Adds those of some cells that have been read of both maps.
void count_transitions(const Inputs& inputs, const ByDate<Cells>& maps,
                       std::span<const RowSpan> cells, Transitions& transitions);

}  // namespace patchcensus
