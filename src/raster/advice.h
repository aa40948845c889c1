// The commands that our messages about rasters recommend. tests/cli/test_advice.py runs each one.
//
// They all write a VRT. That takes no time and no space, and the gaps of a mosaic stay no-data,
// whereas a copy in a GeoTIFF would fill them with class 0. A warning is stored with an imported
// map and shown to other users, so its command says INPUT in place of the file's path.
#pragma once

#include <functional>
#include <string>
#include <string_view>

namespace patchcensus {

// `text`, quoted if a shell would otherwise split or expand it.
[[nodiscard]] std::string shell_word(std::string_view text);

[[nodiscard]] std::string declare_nodata_command(std::string_view path, std::string_view value);

[[nodiscard]] std::string declare_corners_command();

// Without this option, GDAL's tools reverse the rows of a netCDF file that has no coordinates.
inline constexpr std::string_view keep_netcdf_rows = "--config GDAL_NETCDF_BOTTOMUP NO";

// Gives the map at `path` that unit, and those corners unless they are empty.
[[nodiscard]] std::string declare_unit_command(std::string_view path, double unit_m,
                                               std::string_view corners = "");

// How the user can supply each fact about a map's place that is missing.
struct Remedies {
  std::string declare_unit;  // These four continue a sentence, as in "give --cell-size".
  std::string declare_cell_size;
  std::string confirm_metres;
  std::string map_units;
  std::string declare_degrees;
  std::function<std::string(std::string_view proj_string)> reproject;
  std::function<std::string(std::string_view corners_in_metres)> convert_kilometres;
};

[[nodiscard]] Remedies remedies_for_files();
[[nodiscard]] Remedies remedies_for_arrays();  // These are Python, not commands.

// For a file whose coordinates have a unit of their own, which a warp would pass on. Unless
// `corners` is empty, the file is first given those, and `crs`, which is a PROJ string.
[[nodiscard]] Remedies remedies_for_file_with_unit(std::string_view crs, std::string_view corners);

// For a mosaic without a no-data value or a mask, whose gaps a warp would make class 0.
[[nodiscard]] Remedies remedies_for_unmarked_mosaic();

// The item of metadata that does for a raster of zones what --fill does for a map.
inline constexpr const char* fill_of_zones = "ZONES_FILL";
[[nodiscard]] std::string declare_fill_command(std::string_view path, std::string_view fill);
[[nodiscard]] std::string declare_fill_of_tiles_command(std::string_view folder,
                                                        std::string_view fill);

}  // namespace patchcensus
