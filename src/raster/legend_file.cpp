#include "raster/legend_file.h"

#include <cctype>
#include <filesystem>
#include <fstream>

#include "base/text.h"
#include "base/valid_text.h"
#include "raster/legend_table.h"
#include "raster/vrt/vrt_xml.h"
#include "raster/workbook.h"

namespace patchcensus {
namespace {

// A paletted style has <paletteEntry> elements, and a pseudocolour one has <item>.
void add_entries(const CPLXMLNode* first, Legend& legend) {
  for (const CPLXMLNode* node = first; node != nullptr; node = node->psNext) {
    if (node->eType != CXT_Element) continue;
    const std::string_view element = node->pszValue;
    if (element != "paletteEntry" && element != "item") {
      add_entries(node->psChild, legend);
    } else if (const auto code = class_in(text_at(node, "value"))) {
      legend[*code] = {valid_text(std::string(text_at(node, "label"))),
                       parse_colour(text_at(node, "color")).value_or("")};
    }
  }
}

Result<LegendFile> read_style(const std::string& text) {
  const ErrorTrap trap;
  const Xml xml(GDAL(CPLParseXMLString)(text.c_str()));
  if (!xml) {
    return fail(Problem::bad_input, "is not whole XML ({}); save the style again", trap.reason());
  }
  LegendFile file;
  add_entries(xml.get(), file.legend);
  return file;
}

Result<TextTable> read_sheet(const std::string& path) {
  register_all_drivers();
  const ErrorTrap trap;
  const bool is_ours = is_workbook_that_we_read(path);
  const Dataset dataset(
      is_ours ? nullptr
              : GDAL(GDALOpenEx)(path.c_str(), GDAL_OF_VECTOR, nullptr, nullptr, nullptr));
  std::vector<TextTable> sheets;
  for (int i = 0; dataset && i < GDAL(GDALDatasetGetLayerCount)(dataset.get()); ++i) {
    TextTable sheet = table_from_layer(GDAL(GDALDatasetGetLayer)(dataset.get(), i));
    if (!sheet.rows.empty()) sheets.push_back(std::move(sheet));
  }
  if (is_ours) {
    for (Sheet& each : read_workbook(path).value_or(std::vector<Sheet>()))
      sheets.push_back(std::move(each.table));
  }
  if (sheets.size() == 1 && !trap.sprung()) return std::move(sheets.front());
  return fail(Problem::bad_input, "{}; save the table as CSV",
              sheets.size() > 1 ? "has several sheets" : "cannot be read as a table");
}

std::string ending_of_legend(const std::string& name) {
  return in_lower_case(std::filesystem::path(name).extension().string());
}

bool is_sheet_of_legend(const std::string& name) {
  const std::string ending = ending_of_legend(name);
  return ending == ".dbf" || ending == ".xlsx" || ending == ".ods";
}

// Or npos, if it is no XML.
size_t start_of_style(const std::string& text) {
  const size_t start = text.find_first_not_of(" \r\n\xef\xbb\xbf");  // With the byte order mark.
  return start != text.npos && text[start] == '<' ? start : text.npos;
}

Result<LegendFile> read_any_form(const std::string& path, std::string text) {
  if (is_sheet_of_legend(path)) return read_sheet(path).and_then(legend_in_table);
  if (const size_t start = start_of_style(text); start != text.npos)
    return read_style(text.substr(start));
  return table_of_legend(path, std::move(text)).and_then(legend_in_table);
}

}  // namespace

Result<TextTable> table_of_legend(const std::string& name, std::string text) {
  if (is_sheet_of_legend(name) || start_of_style(text) != text.npos) {
    return fail(Problem::bad_input,
                "is a style or a workbook, which a cluster does not read; save it as CSV, or as a "
                "colour map");
  }
  const auto separator = ending_of_legend(name) == ".clr" ? std::optional(' ') : std::nullopt;
  return table_from_text(std::move(text), separator);
}

Result<LegendFile> read_legend_file(const std::string& path) {
  std::ifstream file(path, std::ios::binary);
  std::string text(max_legend_file_bytes + 1, '\0');
  text.resize(file.read(text.data(), std::ssize(text)).gcount());
  if (text.empty() || text.size() > max_legend_file_bytes) {
    return fail(Problem::bad_input,
                "The legend {} cannot be read, is empty or has over {} MiB; check the file's name.",
                path, max_legend_file_bytes >> 20);
  }
  TRY(load_gdal());
  return about_legend(path, read_any_form(path, std::move(text)));
}

Result<LegendFile> about_legend(const std::string& path, Result<LegendFile> found) {
  if (found && !found->legend.empty()) return found;
  if (!found) return fail(Problem::bad_input, "The legend {} {}.", path, found.error().message);
  return fail(Problem::bad_input,
              "The legend {} names no classes; give a paletted QGIS style, or CSV with lines such "
              "as 10,Forest,#006400.",
              path);
}

std::optional<std::string> parse_colour(std::string_view text) {
  if (text.empty()) return "";
  if (text.starts_with('#')) text.remove_prefix(1);
  const auto is_digit = [](unsigned char letter) { return std::isxdigit(letter) != 0; };
  if (text.size() != 6 || !std::ranges::all_of(text, is_digit)) return std::nullopt;
  return "#" + in_lower_case(text);
}

}  // namespace patchcensus
