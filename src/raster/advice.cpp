#include "raster/advice.h"

#include <fmt/format.h>
#include <algorithm>
#include <cctype>

namespace patchcensus {
namespace {

std::string translate(std::string_view options, std::string_view input = "INPUT") {
  return fmt::format("gdal_translate {} {} fixed.vrt", options, input);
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

Remedies remedies_for_files() {
  return {.declare_crs = translate("-a_srs EPSG:CODE"),
          .declare_degrees = translate("-a_srs EPSG:4326"),
          .declare_metres = translate("-mo 'x#units=m'"),
          .declare_cell_size = translate("-a_ullr WEST NORTH EAST SOUTH"),
          // Without the alpha band, the cells around the reprojected map would be class 0.
          .reproject = [](std::string_view crs) {
            return fmt::format("gdalwarp -r near -dstalpha -t_srs '{}' INPUT equal-area.vrt", crs);
          }};
}

Remedies remedies_for_arrays() {
  return {.declare_crs = R"(crs="EPSG:CODE")",
          .declare_degrees = R"(crs="EPSG:4326")",
          .declare_metres = R"(array.x.attrs["units"] = "m")",
          .declare_cell_size = "cell_size=METRES",
          .reproject = [](std::string_view crs) {
            return fmt::format(R"(array.rio.reproject("{}"))", crs);
          }};
}

}  // namespace patchcensus
