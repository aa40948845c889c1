#include "raster/crs/same_crs.h"

#include "raster/crs/georeference.h"
#include "raster/sandboxed/crs_questions.h"
#include "sandbox/sandbox.h"

namespace patchcensus {

Result<bool> is_same_crs(const std::string& first_wkt, const std::string& second_wkt) {
  if (first_wkt == second_wkt) return true;
  if (uses_sandboxes()) {
    TRY_ASSIGN(const std::string answer,
               ask_about_crs(Operation::is_same_crs, first_wkt, second_wkt));
    return !answer.empty();
  }
  TRY(load_gdal());
  const ErrorTrap trap;
  const Crs first = crs_from(first_wkt);
  const Crs second = crs_from(second_wkt);
  return first && second && GDAL(OSRIsSame)(first.get(), second.get()) != 0;
}

}  // namespace patchcensus
