#include "raster/crs/declared_grid.h"

#include "base/text.h"
#include "grid/cell_size.h"

namespace patchcensus {

Result<DeclaredGrid> parse_declared_grid(const std::optional<std::string>& crs,
                                         const std::optional<std::string>& cell_size) {
  constexpr size_t max_crs_bytes = 64 << 10;
  DeclaredGrid declared{crs.value_or("")};
  if (crs && (crs->empty() || crs->size() > max_crs_bytes)) {
    return fail(
        Problem::bad_input,
        "--crs must be a code such as EPSG:32632, or a PROJ string or WKT of up to 64 KiB.");
  }
  if (parse_number<uint32_t>(declared.crs)) declared.crs.insert(0, "EPSG:");
  for (const char* authority : {"EPSG:", "ESRI:"}) {
    if (in_lower_case(declared.crs).starts_with(in_lower_case(authority))) {
      declared.crs.replace(0, 5, authority);
    }
  }
  if (!cell_size) return declared;
  std::string number = in_lower_case(*cell_size);
  const bool is_in_km = number.ends_with("km");
  if (number.ends_with('m')) number.resize(number.size() - (is_in_km ? 2 : 1));
  if (number.ends_with(' ')) number.pop_back();
  declared.cell_size_m = parse_number<double>(number).value_or(0) * (is_in_km ? 1000 : 1);
  if (is_measurable(*declared.cell_size_m)) return declared;
  return fail(Problem::bad_input,
              "--cell-size must be the width of a cell in metres or kilometres, such as 30m or "
              "1km; for cells in degrees, give --crs.");
}

}  // namespace patchcensus
