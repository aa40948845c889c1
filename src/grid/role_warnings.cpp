#include "grid/role_warnings.h"

#include "grid/computed_cells.h"
#include "grid/distortion.h"

namespace patchcensus {

std::vector<std::string> warnings_for_any_role(const MapInfo& raster) {
  std::vector<std::string> warnings = raster.warnings;
  std::erase_if(warnings, [](const std::string& warning) {
    const auto says = [&](std::string_view words) {
      return warning.find(words) != std::string::npos;
    };
    return says(note_on_computed_cells) || says(warning_about_distortion) ||
           says("areas or lengths") || says("metres");
  });
  return warnings;
}

}  // namespace patchcensus
