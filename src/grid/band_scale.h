// A band may store 5000 for an NDVI of 0.5, and say so by a scale and an offset. Classes and rules
// are in stored values. So a range that may have been meant in real units is refused.
#pragma once

#include <span>

#include "grid/map_info.h"
#include "grid/reclass.h"

namespace patchcensus {

struct BandScale {
  double scale = 1;
  double offset = 0;
  double least = min_code;  // Of the values that the band can store.
  double greatest = max_code;
  bool has_whole_numbers = true;

  [[nodiscard]] bool changes_values() const { return scale != 1 || offset != 0; }
};

[[nodiscard]] std::string warning_about(const BandScale& band);

// Of an imported map. That warning is its record, in a form that every release has kept.
[[nodiscard]] BandScale scale_noted_in(const MapInfo& map, std::span<const Code> classes);

// Empty if each end of each range means the same in both units, or cannot be a real value.
// Otherwise it continues the name of the map.
[[nodiscard]] std::string doubt_about_unit(std::span<const Reclass::Range> ranges,
                                           const BandScale& band);

// For an imported map. Fails if there is such a doubt.
[[nodiscard]] Result<> check_unit_is_clear(std::span<const Reclass::Range> ranges,
                                           const BandScale& band);

}  // namespace patchcensus
