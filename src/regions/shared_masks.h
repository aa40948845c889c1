// Lets the layers of one task share their masks. Drawing a circle on a map in degrees takes a
// sixteenth of the time of its census.
#pragma once

#include <map>
#include <memory>

#include "regions/mask.h"

namespace patchcensus {

class SharedMasks {
 public:
  // While it lives, this thread keeps its masks of `set`, which may be null.
  // Requires: meanwhile that set is placed on maps of only one grid.
  explicit SharedMasks(const RegionSet* set);
  SharedMasks(const SharedMasks&) = delete;
  SharedMasks& operator=(const SharedMasks&) = delete;
  ~SharedMasks();

  // As Mask's constructor.
  [[nodiscard]] static std::shared_ptr<const Mask> mask_of(
      const RegionSet& set, std::span<const PlacedPolygon> placed_polygons, const Rect& rect,
      const Ruler& ruler);

 private:
  const RegionSet* set_;
  SharedMasks* outer_;
  std::map<std::vector<int64_t>, std::shared_ptr<const Mask>> masks_;
  size_t held_bytes_ = 0;
};

}  // namespace patchcensus
