// How the legend that is saved with a map reaches each use of that map.
//
// Each `saved` is as in a MapRecord, and so is empty if the map has none.
#pragma once

#include "census/edit_options.h"
#include "packed/manifest.h"

namespace patchcensus {

// For the two dates of a change: the names of both, and the codes that either leaves out.
// census/same_codes.h refuses maps for which that would be wrong. Null if neither has a legend.
[[nodiscard]] Json joint_legend(const std::string& saved, const std::string& other_saved);

// The option's text, with a rule that also drops the legend's no-data. Empty if `mask` does so.
[[nodiscard]] std::string mask_without_no_data(const OverlayChoice& mask, const std::string& saved);

// Whether a new version keeps the legend of the one that it replaces. It does if it holds a code
// that would otherwise become land, and is refused if it then seems to follow another scheme.
[[nodiscard]] Result<bool> needs_legend(const Manifest& next, const std::string& saved);

void drop_zones_of_no_data(RegionLayer& zones, const std::string& saved);

}  // namespace patchcensus
