#include "raster/sandboxed/operations.h"

#include <cpl_string.h>
#include <ogr_srs_api.h>

#include "base/text.h"
#include "raster/gdal.h"
#include "sandbox/inside.h"

namespace patchcensus {
namespace {

// PROJ opens its database and its grids for itself, when it first needs them.
Result<std::vector<std::string>> load_libraries() {
  confine_gdal();
  TRY(load_gdal());
  char** list = GDAL(OSRGetPROJSearchPaths)();
  std::vector<std::string> folders(list, list + GDAL(CSLCount)(list));
  GDAL(CSLDestroy)(list);
  if (const char* databases = std::getenv("PROJ_AUX_DB")) {
    for (const std::string_view path : split(databases, ':')) folders.emplace_back(path);
  }
  return folders;
}

Result<std::string> answer(std::string_view request) {
  Reader in(request);
  const auto operation = in.fixed<Operation>();
  if (operation < Operation::check_and_reproject) return answer_about_crs(operation, in);
  if (operation == Operation::check_and_reproject) return answer_about_regions(in);
  if (operation == Operation::place_changes) return answer_about_changes(in);
  return answer_about_source(operation, in);
}

}  // namespace

void serve_as_gdal_sandbox(char** argv) {
  serve_as_sandbox(argv, load_libraries, answer);
}

}  // namespace patchcensus
