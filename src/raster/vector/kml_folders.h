// In Google Earth, a folder holds what its subfolders hold. GDAL makes a separate layer of each.
#pragma once

#include <optional>
#include <string>

namespace patchcensus {

// As the name of a layer of KML, it stands for all the folders.
inline constexpr std::string_view every_folder = "*";

// KML that has only the named folder, with the placemarks of its subfolders moved into it. Nothing
// if there is no such folder, or if GDAL's layer would lack none of its placemarks.
[[nodiscard]] std::optional<std::string> kml_of_folder(const std::string& kml,
                                                       const std::string& folder);

}  // namespace patchcensus
