#include "analyses/import/description_limits.h"

#include "raster/crs/georeference.h"

namespace patchcensus {
namespace {

constexpr size_t max_crs_bytes = 64 << 10;
constexpr size_t max_warnings_bytes = 256 << 10;
constexpr size_t max_style_bytes = 4 << 10;
constexpr size_t max_legend_bytes = 8 << 20;  // Over 100 for each of the 65,536 codes.
constexpr size_t max_nodata_values = 65'536;

// From pole to pole, these are 15 cm high. A node weighs each of them (grid/ground.h).
constexpr int64_t max_rows_in_degrees = int64_t{1} << 27;

Result<> at_most(size_t most, size_t found, std::string_view what) {
  if (found <= most) return {};
  return fail(Problem::bad_input,
              "This map has {} {}, and a map on a cluster may have {}; import a copy with fewer.",
              found, what, most);
}

}  // namespace

Result<> check_description(const MapInfo& map) {
  TRY(check_transform(map.transform, "The map"));
  if (map.ground) TRY(at_most(max_rows_in_degrees, map.shape.rows, "rows in degrees"));
  TRY(at_most(max_crs_bytes, map.crs_wkt.size(), "bytes in its CRS"));
  TRY(at_most(max_nodata_values, map.nodata.values.size(), "no-data values"));
  size_t warnings_bytes = 0;
  for (const std::string& warning : map.warnings) warnings_bytes += warning.size();
  TRY(at_most(max_warnings_bytes, warnings_bytes, "bytes of warnings"));
  size_t legend_bytes = 0;
  for (const auto& [code, style] : map.legend) {
    const size_t bytes = style.name.size() + style.colour.size();
    TRY(at_most(max_style_bytes, bytes, "bytes in the name of a class"));
    legend_bytes += bytes;
  }
  return at_most(max_legend_bytes, legend_bytes, "bytes in the names of its classes");
}

}  // namespace patchcensus
