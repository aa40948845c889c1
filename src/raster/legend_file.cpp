#include "raster/legend_file.h"

#include <cctype>
#include <fstream>

#include "base/text.h"
#include "base/valid_text.h"
#include "grid/reclass.h"
#include "raster/vrt/vrt_xml.h"

namespace patchcensus {
namespace {

constexpr size_t max_file_bytes = 4 << 20;

std::vector<std::string> fields_of(std::string_view line, char separator) {
  std::vector<std::string> fields(1);
  bool is_quoted = false;
  for (size_t i = 0; i < line.size(); ++i) {
    if (line[i] == '"' && is_quoted && line.substr(i + 1).starts_with('"')) {
      fields.back() += line[i++];
    } else if (line[i] == '"') {
      is_quoted = !is_quoted;
    } else if (line[i] == separator && !is_quoted) {
      fields.emplace_back();
    } else if (line[i] != '\r') {
      fields.back() += line[i];
    }
  }
  for (std::string& field : fields) field = std::string(split(field, '\n').front());  // Trims it.
  return fields;
}

// Of the first of the titles that the header has. Past the end if it has none.
size_t column_of(const std::vector<std::string>& header, const std::vector<std::string>& titles) {
  for (const std::string& title : titles) {
    const auto found = std::ranges::find(header, title, in_lower_case);
    if (found != header.end()) return found - header.begin();
  }
  return SIZE_MAX;
}

// The class, its name and its colour. A header that has no known title for the first two is taken
// to have them in the usual order.
std::array<size_t, 3> columns_in(const std::vector<std::string>& header) {
  const size_t code = column_of(header, {"code", "value", "class", "id"});
  const size_t name = column_of(header, {"name", "label", "description"});
  return {code == SIZE_MAX ? 0 : code, name == SIZE_MAX ? 1 : name,
          column_of(header, {"colour", "color", "hex"})};
}

Result<Legend> read_csv(std::string_view text) {
  const auto lines = split(text, '\n');
  // Spreadsheets in many countries write semicolons.
  const char separator =
      std::ranges::count(lines[0], ';') > std::ranges::count(lines[0], ',') ? ';' : ',';
  const auto first = fields_of(lines[0], separator);
  const bool has_header = !parse_code(first[0]);
  const auto columns = has_header ? columns_in(first) : std::array<size_t, 3>{0, 1, 2};
  Legend legend;
  for (size_t i = has_header ? 1 : 0; i < lines.size(); ++i) {
    const auto fields = fields_of(lines[i], separator);
    if (std::ranges::all_of(fields, &std::string::empty)) continue;
    const auto at = [&](size_t column) { return column < fields.size() ? fields[column] : ""; };
    const auto code = parse_code(at(columns[0]));
    const auto colour = parse_colour(at(columns[2]));
    if (!code || !colour || !legend.emplace(*code, ClassStyle{at(columns[1]), *colour}).second) {
      return fail(Problem::bad_input, "has a mistake in line {}, or repeats a class there", i + 1);
    }
  }
  return legend;
}

// A paletted style has <paletteEntry> elements, and a pseudocolour one has <item>.
void add_entries(const CPLXMLNode* first, Legend& legend) {
  for (const CPLXMLNode* node = first; node != nullptr; node = node->psNext) {
    if (node->eType != CXT_Element) continue;
    const std::string_view element = node->pszValue;
    if (element != "paletteEntry" && element != "item") {
      add_entries(node->psChild, legend);
    } else if (const auto code = parse_code(text_at(node, "value"))) {
      legend[*code] = {valid_text(std::string(text_at(node, "label"))),
                       parse_colour(text_at(node, "color")).value_or("")};
    }
  }
}

Result<Legend> read_style(const std::string& text) {
  TRY(load_gdal());
  const ErrorTrap trap;
  const Xml xml(GDAL(CPLParseXMLString)(text.c_str()));
  Legend legend;
  add_entries(xml.get(), legend);
  return legend;
}

}  // namespace

Result<Legend> read_legend_file(const std::string& path) {
  std::ifstream file(path, std::ios::binary);
  std::string text(max_file_bytes + 1, '\0');
  text.resize(file.read(text.data(), std::ssize(text)).gcount());
  if (text.empty() || text.size() > max_file_bytes) {
    return fail(Problem::bad_input,
                "The legend {} cannot be read, or is empty or huge; check the file's name.", path);
  }
  if (constexpr std::string_view mark = "\xef\xbb\xbf"; text.starts_with(mark)) {
    text.erase(0, mark.size());
  }
  const bool is_style = text.find_first_not_of(" \r\n") == text.find('<');
  auto legend = is_style ? read_style(text) : read_csv(valid_text(text));
  if (legend && !legend->empty()) return legend;
  return fail(Problem::bad_input,
              "The legend {} {}; give a paletted QGIS style, or CSV with lines such as "
              "10,Forest,#006400.",
              path, legend ? "names no classes" : legend.error().message);
}

std::optional<std::string> parse_colour(std::string_view text) {
  if (text.empty()) return "";
  if (text.starts_with('#')) text.remove_prefix(1);
  const auto is_digit = [](unsigned char letter) { return std::isxdigit(letter) != 0; };
  if (text.size() != 6 || !std::ranges::all_of(text, is_digit)) return std::nullopt;
  return "#" + in_lower_case(text);
}

}  // namespace patchcensus
