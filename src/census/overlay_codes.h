// Whether an overlay's rule makes sense for the codes that its raster has.
#pragma once

#include "census/edit_options.h"
#include "census/same_codes.h"

namespace patchcensus {

[[nodiscard]] inline Result<> check_codes_of_overlay(const OverlayChoice& choice,
                                                     const CodedMap& map) {
  if (choice.burns && !choice.counts_years && choice.classes.empty() &&
      map.info.nodata.values.empty() && !map.info.nodata.has_mask &&
      std::ranges::count(map.classes, 0) > 0) {
    return fail(Problem::bad_input,
                "The raster of --burn has no no-data value, so its zeros would be burnt too; name "
                "the values to burn, as in RASTER:1..=CLASS.");
  }
  return check_codes_of_mask(choice.rule, map).map_error([&](Error error) {
    return choice.about(std::move(error));
  });
}

}  // namespace patchcensus
