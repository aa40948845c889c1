// The densities in one tile, from which the sums of any of its parts can be taken.
#pragma once

#include "analyses/density/density.h"

namespace patchcensus {

class DensityTile {
 public:
  // It looks for the forest's classes in `searched`, which lie within `rect`.
  // Requires: `inputs` and `asked` outlive it.
  [[nodiscard]] static Result<DensityTile> of(const Inputs& inputs, const DensityQuestion& asked,
                                              const Rect& rect, std::span<const Rect> searched,
                                              ClassesSeen& seen);

  // Adds a stretch of one of its rows.
  void add_to(DensitySums& sums, int64_t row, int64_t col, int64_t end_col) const;

  // If the job wants a map.
  [[nodiscard]] Result<> write(Outputs& outputs) const;

 private:
  DensityTile(const Inputs& inputs, const DensityQuestion& asked, const Rect& rect)
      : inputs_(inputs), asked_(asked), rect_(rect) {}

  [[nodiscard]] const Canvas<uint8_t>& shown() const {
    return asked_.by_fac ? maps_.fac : maps_.fad;
  }

  const Inputs& inputs_;
  const DensityQuestion& asked_;
  Rect rect_;
  std::optional<uint8_t> only_value_;  // If the tile is all of one class that is not forest.
  DensityMaps maps_;                   // Otherwise.
};

}  // namespace patchcensus
