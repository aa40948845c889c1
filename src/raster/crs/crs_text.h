// Screens the text of a CRS that a stranger may have written.
//
// WKT can carry PROJ's own parameters, in an EXTENSION, a REMARK or the name of a METHOD. Some of
// those name a file or a URL, which PROJ opens, at times while it is still parsing. So the text is
// judged before GDAL sees it, and wherever in it the words stand.
#pragma once

#include <string_view>

namespace patchcensus {

[[nodiscard]] bool crs_names_a_file(std::string_view wkt);

}  // namespace patchcensus
