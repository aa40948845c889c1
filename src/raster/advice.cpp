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

std::string declare_crs_command(std::string_view crs) {
  return translate(fmt::format("-a_srs {}", crs));
}

std::string declare_degrees_command() {
  return declare_crs_command("EPSG:4326");
}

std::string declare_metres_command() {
  return translate("-mo 'x#units=m'");
}

std::string declare_corners_command() {
  return translate("-a_ullr WEST NORTH EAST SOUTH");
}

// Without the alpha band, the cells around the reprojected map would be class 0.
std::string reproject_command(double lon_deg, double lat_deg) {
  return fmt::format(
      "gdalwarp -r near -dstalpha -t_srs '+proj=laea +lon_0={:.1f} +lat_0={:.1f} +datum=WGS84' "
      "INPUT equal-area.vrt",
      lon_deg, lat_deg);
}

}  // namespace patchcensus
