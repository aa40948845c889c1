// Notices a map that was clipped to a shape, and filled with zeros that it does not call no-data.
//
//     0 0 1 2 0 0     Such a map has zeros in its corners and few edges of them within. A true
//     0 1 1 2 2 0     class 0 has patches everywhere. A map of two classes gets no warning, since 0
//     0 0 3 1 0 0     is then more likely the background of the other class.
#pragma once

#include <string_view>

#include "grid/source.h"

namespace patchcensus {

inline constexpr std::string_view warning_about_fill =
    "The map declares no no-data value, and class 0 looks like the fill around a clipped map; "
    "if so, give --nodata 0, and if it is a class, give --nodata none.";

// Reads a few small squares, and only the first corner unless that is all zeros. False if the map
// has the warning already. It fails only for an outage: any other error is left to whoever needs
// those cells.
[[nodiscard]] Result<bool> needs_warning_about_fill(const CellSource& map);

}  // namespace patchcensus
