#include "raster/crs/period.h"

#include "base/bytes.h"
#include "raster/crs/crs_pair.h"
#include "raster/crs/georeference.h"
#include "raster/crs/measure_cells.h"
#include "raster/sandboxed/crs_questions.h"
#include "sandbox/sandbox.h"

namespace patchcensus {

Result<double> period_by_proj(const std::string& crs_wkt) {
  if (uses_sandboxes()) {
    TRY_ASSIGN(const std::string answer, ask_about_crs(Operation::period, crs_wkt));
    const auto period = Reader(answer).fixed<double>();
    return std::isnormal(period) && period > 0 ? period : 0;
  }
  TRY(load_gdal());
  const ErrorTrap ignored;
  const Crs crs = crs_from(crs_wkt);
  return is_projected(crs.get()) ? plane_of(crs.get()).period : 0;
}

}  // namespace patchcensus
