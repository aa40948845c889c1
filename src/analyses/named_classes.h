// Finds which of the classes that a job names, such as its forest, are not there, as after a typo.
#pragma once

#include "analyses/inputs.h"

namespace patchcensus {

// After the reclass. Tiles add these up, as a TilePass's sums.
struct ClassesSeen {
  std::set<Code> codes;

  // Searches `rect` for those of `named` that it has not seen yet. The palette must be reclassed.
  void look_for(const std::set<Code>& named, const Cells& cells, const Rect& rect);

  // For `verify`: notes the class of each cell.
  [[nodiscard]] Result<> look_at_all(const Inputs& inputs, const Rect& rect);

  void add(const ClassesSeen& other) { codes.insert(other.codes.begin(), other.codes.end()); }
  void write(Writer& out) const;
  static ClassesSeen read(Reader& in);
};

// About those of `named` that were not seen, and about the classes of a reclass or a contrast.
// Requires: the map has been read.
[[nodiscard]] Result<> warn_of_absent_classes(const Inputs& inputs, const std::set<Code>& named,
                                              const ClassesSeen& seen, Json& result);

}  // namespace patchcensus
