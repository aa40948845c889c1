#include "raster/crs/crs_text.h"

#include <algorithm>
#include <string>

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

bool is_null_grid(std::string_view text) {
  if (!text.starts_with(null_grid)) return false;
  text.remove_prefix(null_grid.size());
  text.remove_prefix(std::min(text.find_first_not_of(' '), text.size()));
  return text.starts_with('+') || text.starts_with("\"]");
}

}  // namespace

bool crs_names_a_file(std::string_view wkt) {
  std::string lower(wkt);
  for (char& c : lower) c = c >= 'A' && c <= 'Z' ? static_cast<char>(c - 'A' + 'a') : c;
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
