// Screens the text of a CRS that a stranger may have written.
//
// WKT can carry PROJ's own parameters, in an EXTENSION, a REMARK or the name of a METHOD. Some of
// those name a file or a URL, which PROJ opens, at times while it is still parsing. So the text is
// judged before GDAL sees it, and wherever in it the words stand.
#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace patchcensus {

[[nodiscard]] bool crs_names_a_file(std::string_view wkt);

// Replaces each area of use that is not a box on the globe with the whole globe. PROJ 9.1 recurses
// without end on some of those. Nothing if an area is not written as four plain numbers.
[[nodiscard]] std::optional<std::string> with_sound_areas_of_use(const std::string& wkt);

}  // namespace patchcensus
