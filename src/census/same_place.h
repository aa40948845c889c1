// A request on several maps must mean one place in all of them.
//
// A window counts cells, and a grid numbers its squares from the landscape's corner. A bbox, and a
// shape without a CRS, are in each map's own coordinates. Only shapes with a CRS suit any maps.
#pragma once

#include "census/job.h"
#include "edits/changes.h"

namespace patchcensus {

// Whether two geotransforms put all of the rectangle in one place, to a thousandth of a cell.
[[nodiscard]] bool agree_on(const Rect& rect, const Geotransform& a, const Geotransform& b);

// Refuses a window, a bbox or a grid that is another place on `other` than on `first`, and a size
// in cells, such as an edge depth, if their cells differ by over a hundredth. Requires: the job has
// not been fitted to either.
[[nodiscard]] Result<> check_same_place(const Job& job, const MapInfo& first, const MapInfo& other);

// The same for shapes in `crs`, and two maps with those CRSs. `what` is a plural, such as
// "regions".
[[nodiscard]] Result<> check_same_place(std::string_view what, const std::string& crs,
                                        const std::string& first_crs, const std::string& other_crs);
[[nodiscard]] Result<> check_same_place(const GivenChanges& given, const std::string& first_crs,
                                        const std::string& other_crs);

}  // namespace patchcensus
