#include "raster/advice.h"

#include <fmt/format.h>
#include <algorithm>
#include <cctype>

namespace patchcensus {
namespace {

std::string translate(std::string_view options, std::string_view input = "INPUT") {
  return fmt::format("gdal_translate {} {} fixed.vrt", options, input);
}

// Without the alpha band, the cells around the reprojected map would be class 0.
std::string warp(std::string_view crs, std::string_view input) {
  return fmt::format("gdalwarp -r near -dstalpha -t_srs '{}' {} equal-area.vrt", crs, input);
}

}  // namespace

std::string shell_word(std::string_view text) {
  const auto is_plain = [](unsigned char c) {
    return std::isalnum(c) != 0 || c == '/' || c == '.' || c == '_' || c == '-';
  };
  if (std::ranges::all_of(text, is_plain)) return std::string(text);
  std::string word = "'";
  for (const char c : text) word += c == '\'' ? R"('\'')" : std::string(1, c);
  return word + "'";
}

std::string declare_nodata_command(std::string_view path, std::string_view value) {
  return translate(fmt::format("-a_nodata {}", value), shell_word(path));
}

std::string declare_corners_command() {
  return translate("-a_ullr WEST NORTH EAST SOUTH");
}

std::string declare_fill_command(std::string_view path, std::string_view fill) {
  return fmt::format("gdal_translate -mo {}={} {} {}", fill_of_zones, fill, shell_word(path),
                     path.ends_with("fixed.vrt") ? "fixed2.vrt" : "fixed.vrt");
}

std::string declare_fill_of_tiles_command(std::string_view folder, std::string_view fill) {
  return fmt::format(R"(find -L {} -iregex '.*/[^./][^/]*\.g?e?o?tiff?' > tiles.txt && )"
                     "gdalbuildvrt -input_file_list tiles.txt tiles.vrt && {}",
                     shell_word(folder), declare_fill_command("tiles.vrt", fill));
}

std::string declare_unit_command(std::string_view path, double unit_m, std::string_view corners) {
  return translate(
      fmt::format("-mo 'x#units={}m'{}{}", unit_m == 1 ? "" : fmt::format("{} ", unit_m),
                  corners.empty() ? "" : " -a_ullr ", corners),
      shell_word(path));
}

Remedies remedies_for_files() {
  return {.declare_unit =
              "give its CRS with --crs, as in --crs EPSG:4326, or a cell's width with --cell-size, "
              "as in --cell-size 30m",
          .declare_cell_size = "give their width with --cell-size, as in --cell-size 30m",
          .confirm_metres = "confirm a cell's width with --cell-size",
          .map_units = "give --map-units",
          .declare_degrees = translate("-a_srs EPSG:4326"),
          .reproject = [](std::string_view crs) { return warp(crs, "INPUT"); },
          .convert_kilometres =
              [](std::string_view corners) {
                return translate(
                    fmt::format("-a_ullr {}", corners.empty() ? "WEST NORTH EAST SOUTH" : corners));
              }};
}

Remedies remedies_for_file_with_unit(std::string_view crs, std::string_view corners) {
  Remedies remedies = remedies_for_files();
  const std::string place =
      corners.empty() ? "" : fmt::format("-a_srs '{}' -a_ullr {} ", crs, corners);
  remedies.reproject = [place](std::string_view target) {
    return fmt::format("gdal_translate -mo 'x#units=unknown' {}INPUT placed.vrt && {}", place,
                       warp(target, "placed.vrt"));
  };
  return remedies;
}

Remedies remedies_for_unmarked_mosaic() {
  Remedies remedies = remedies_for_files();
  remedies.reproject = [](std::string_view crs) {
    return "gdalbuildvrt -addalpha masked.vrt TILES && " + warp(crs, "masked.vrt");
  };
  return remedies;
}

Remedies remedies_for_arrays() {
  return {.declare_unit = R"(give its CRS, as in crs="EPSG:4326")",
          .declare_cell_size = "give cell_size=METRES",
          .confirm_metres = R"(declare that with: array.x.attrs["units"] = "m")",
          .map_units = "give map_units=True",
          .declare_degrees = R"(crs="EPSG:4326")",
          .reproject =
              [](std::string_view crs) { return fmt::format(R"(array.rio.reproject("{}"))", crs); },
          .convert_kilometres =
              [](std::string_view /*corners*/) {
                return "array.assign_coords(x=array.x * 1000, y=array.y * 1000)";
              }};
}

}  // namespace patchcensus
