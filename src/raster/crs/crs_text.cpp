#include "raster/crs/crs_text.h"

#include <algorithm>
#include <vector>

#include "base/text.h"

namespace patchcensus {
namespace {

// Nodes of WKT, and PROJ's methods, whose whole purpose is to read a file.
constexpr std::string_view forbidden_words[] = {"parameterfile", "geoidmodel", "tinshift",
                                                "defmodel"};

// The endings of PROJ's parameters that name a file: nadgrids, xy_grids and so on.
constexpr std::string_view file_parameters[] = {"init", "file", "grids"};

// Web Mercator and MODIS's grid are often written with this, and PROJ opens nothing for it.
constexpr std::string_view null_grid = "grids=@null";

bool is_letter(char c) {
  return c >= 'a' && c <= 'z';
}

// A parameter is followed by "=", or as the name of a WKT node by a quotation mark, which may be a
// curly one. PROJ passes over several kinds of filler on the way.
bool takes_a_value(std::string_view after) {
  const auto filler = after.substr(0, std::ranges::find_if(after, is_letter) - after.begin());
  return filler.find_first_of("=\"") != filler.npos || filler.find("\u201d") != filler.npos;
}

// A slash between spaces, as in "WGS 84 / UTM", can be no part of a path in a list of grids.
bool may_hold_a_path(std::string_view text) {
  for (size_t at = text.find('/', 1); at != text.npos; at = text.find('/', at + 1)) {
    if (text.substr(at - 1, 3) != " / ") return true;
  }
  return false;
}

// Only if nothing more can belong to the list. PROJ joins what it finds round a comma, across
// spaces and plus signs. And a quotation mark that seems to end the text may begin or lie in one.
bool is_null_grid(std::string_view text) {
  if (!text.starts_with(null_grid)) return false;
  text.remove_prefix(null_grid.size());
  const size_t spaces = std::min(text.find_first_not_of(' '), text.size());
  text.remove_prefix(spaces);
  if (text.starts_with("\"]")) return !may_hold_a_path(text);
  return spaces > 0 && text.size() > 1 && text[0] == '+' && is_letter(text[1]);
}

constexpr std::string_view white_space = " \t\n\v\f\r";

// From "south, west, north, east". The west may be the greater, for a box across the antimeridian.
std::optional<bool> is_box_on_the_globe(std::string_view text) {
  std::vector<double> sides;
  for (std::string_view piece : split(text, ',')) {
    piece.remove_prefix(std::min(piece.find_first_not_of(white_space), piece.size()));
    const auto side =
        parse_number<double>(piece.substr(0, piece.find_last_not_of(white_space) + 1));
    if (!side) return std::nullopt;
    sides.push_back(*side);
  }
  if (sides.size() != 4) return std::nullopt;
  return sides[0] >= -90 && sides[0] <= sides[2] && sides[2] <= 90 && sides[1] >= -180 &&
         sides[1] < 180 && sides[3] > -180 && sides[3] <= 180;
}

}  // namespace

std::optional<std::string> with_sound_areas_of_use(const std::string& wkt) {
  constexpr std::string_view keyword = "bbox";
  const std::string lower = in_lower_case(wkt);
  std::string sound;
  size_t copied = 0;
  for (size_t at = lower.find(keyword); at != lower.npos; at = lower.find(keyword, at + 1)) {
    const size_t open = lower.find_first_not_of(white_space, at + keyword.size());
    if (open == lower.npos || (lower[open] != '[' && lower[open] != '(')) continue;
    const size_t close = std::min(lower.find_first_of("])", open), lower.size());
    const auto is_sound = is_box_on_the_globe(lower.substr(open + 1, close - open - 1));
    if (!is_sound) return std::nullopt;
    if (*is_sound) continue;
    sound += wkt.substr(copied, open + 1 - copied) + "-90,-180,90,180";
    copied = close;
  }
  return sound + wkt.substr(copied);
}

bool crs_names_a_file(std::string_view wkt) {
  const std::string lower = in_lower_case(wkt);
  const std::string_view text = lower;
  for (const std::string_view word : file_parameters) {
    for (size_t at = text.find(word); at != text.npos; at = text.find(word, at + 1)) {
      if (takes_a_value(text.substr(at + word.size())) && !is_null_grid(text.substr(at)))
        return true;
    }
  }
  return std::ranges::any_of(forbidden_words,
                             [&](std::string_view word) { return text.find(word) != text.npos; });
}

}  // namespace patchcensus
