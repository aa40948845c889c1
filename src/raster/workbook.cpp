#include "raster/workbook.h"

#include <boost/algorithm/string/predicate.hpp>
#include <boost/algorithm/string/replace.hpp>
#include <map>
#include <set>

#include "base/text.h"
#include "raster/archive_member.h"
#include "raster/files/locations.h"
#include "raster/vector/drivers.h"
#include "raster/vrt/vrt_xml.h"

namespace patchcensus {
namespace {

// As in Excel and LibreOffice.
constexpr size_t most_columns = 1 << 14;
constexpr size_t most_rows = 1 << 20;

tl::unexpected<Error> unreadable_workbook() {
  return fail(Problem::bad_input, "cannot be read as a table; save the table as CSV");
}

bool is_among(std::string_view name, std::string_view names) {
  return std::ranges::count(split(names, ' '), name) > 0;
}

// The outermost elements beneath `node` that have one of these names, in order.
std::vector<const CPLXMLNode*> elements_in(const CPLXMLNode* node, std::string_view names) {
  std::vector<const CPLXMLNode*> found;
  for (const CPLXMLNode* child : children_of(node)) {
    if (child->eType != CXT_Element) continue;
    if (is_among(child->pszValue, names)) {
      found.push_back(child);
    } else if (!is_among(child->pszValue, "rPh annotation frame custom-shape shapes dde-links")) {
      // Pronunciations, comments, drawings and links are no part of the table.
      std::ranges::copy(elements_in(child, names), std::back_inserter(found));
    }
  }
  return found;
}

size_t number_at(const CPLXMLNode* node, const char* key, size_t otherwise) {
  return parse_number<uint32_t>(text_at(node, key)).value_or(otherwise);
}

std::string text_within(const CPLXMLNode* node) {
  const std::string_view name = node->pszValue;
  if (node->eType != CXT_Element) return node->eType == CXT_Text ? node->pszValue : "";
  std::string text = name == "tab" ? "\t" : "";
  if (name == "line-break") text = "\n";
  if (name == "s") text.assign(std::min(number_at(node, "c", 1), most_columns), ' ');
  for (node = node->psChild; node != nullptr; node = node->psNext) text += text_within(node);
  return text;
}

// An element that holds all of that file, without the prefixes of namespaces.
Result<Xml> part_of(const std::string& path, std::string_view part) {
  const ErrorTrap trap;
  const std::string member = fmt::format("/vsizip/{{{}}}/{}", gdal_path_of(path), part);
  if (!check_archive_member(member)) return unreadable_workbook();
  // GDAL drops the spaces at the start of a text, as in "<b>Old</b> wood".
  const std::string spaced = boost::replace_all_copy(text_in(member), "> ", ">&#32;");
  Xml whole(GDAL(CPLCreateXMLNode)(nullptr, CXT_Element, "part"));
  whole->psChild = GDAL(CPLParseXMLString)(spaced.c_str());
  if (whole->psChild == nullptr || trap.sprung()) return unreadable_workbook();
  GDAL(CPLStripXMLNamespace)(whole.get(), nullptr, TRUE);
  return whole;
}

// A spreadsheet shows 15 digits, and may store 1.1 as 1.1000000000000001.
std::string shown_number(std::string_view stored) {
  const auto number = parse_number<double>(stored);
  const bool is_whole = stored.find_first_of(".eE") == std::string_view::npos;
  return number && !is_whole ? fmt::format("{:.15g}", *number) : std::string(stored);
}

Result<std::string> excel_cell(const CPLXMLNode* cell,
                               const std::vector<const CPLXMLNode*>& shared) {
  const std::string_view type = text_at(cell, "t");
  if (type.empty() || type == "n") return shown_number(text_at(cell, "v"));
  if (type == "s") {
    const size_t index = number_at(cell, "v", shared.size());
    if (index >= shared.size()) return unreadable_workbook();
    cell = shared[index];
  }
  std::string text;
  for (const CPLXMLNode* run : elements_in(cell, "t v")) text += text_within(run);
  return text;
}

// From 1, for a reference such as "AB7".
size_t column_in(std::string_view reference) {
  size_t column = 0;
  for (const char letter : reference.substr(0, 4)) {
    if (letter >= 'A' && letter <= 'Z') column = column * 26 + (letter - 'A' + 1);
  }
  return column;
}

// Such as [h]°mm'ss" or yyyy-mm-dd, but not [Red]0.0 or "site "0.
bool is_format_of_days(std::string_view format) {
  for (;;) {
    size_t last = 0;  // Of a colour, a locale or a literal text before the first digit or unit.
    if (format.starts_with('[') && !is_among(format.substr(0, 3), "[h] [hh [H] [HH [m] [mm")) {
      last = format.find(']');
    }
    if (format.starts_with('"')) last = format.find('"', 1);
    if (format.starts_with('\\')) last = 1;
    if (last == 0) break;
    format.remove_prefix(std::min(last, format.size() - 1) + 1);
  }
  if (format.starts_with('[')) return true;
  const auto word =
      std::ranges::find_if_not(format, [](unsigned char c) { return std::isalpha(c); });
  const auto letters = static_cast<size_t>(word - format.begin());
  return letters > 0 && format.find_first_not_of("dhmsyDHMSY") >= letters;
}

std::set<size_t> styles_of_days(const Xml& styles) {
  std::map<size_t, bool> is_of_days;
  for (const auto& [first, last] :
       {std::pair<size_t, size_t>(14, 22), {27, 36}, {45, 47}, {50, 58}}) {
    for (size_t built_in = first; built_in <= last; ++built_in) is_of_days[built_in] = true;
  }
  for (const CPLXMLNode* list : elements_in(styles.get(), "numFmts")) {
    for (const CPLXMLNode* format : elements_in(list, "numFmt"))
      is_of_days[number_at(format, "numFmtId", 0)] =
          is_format_of_days(text_at(format, "formatCode"));
  }
  std::set<size_t> found;
  for (const CPLXMLNode* list : elements_in(styles.get(), "cellXfs")) {
    for (size_t i = 0; const CPLXMLNode* style : elements_in(list, "xf")) {
      if (is_of_days[number_at(style, "numFmtId", 0)]) found.insert(i);
      ++i;
    }
  }
  return found;
}

Result<TextTable> excel_table(const Xml& sheet, const std::vector<const CPLXMLNode*>& shared,
                              const std::set<size_t>& styles_in_words) {
  TextTable table;
  size_t line = 0;
  for (const CPLXMLNode* stored : elements_in(sheet.get(), "row")) {
    line = number_at(stored, "r", line + 1);
    TextRow row{line};
    for (const CPLXMLNode* cell : elements_in(stored, "c")) {
      const std::string_view reference = text_at(cell, "r");
      const size_t column = reference.empty() ? row.cells.size() + 1 : column_in(reference);
      if (column <= row.cells.size() || column > most_columns) return unreadable_workbook();
      row.cells.resize(column);
      TRY_ASSIGN(row.cells.back(), excel_cell(cell, shared));
      if (styles_in_words.contains(number_at(cell, "s", 0)) &&
          (text_at(cell, "t").empty() || text_at(cell, "t") == "n") && !row.cells.back().empty())
        row.cells.back() = days_in_words;
    }
    add_unless_blank(std::move(row), table.rows);
  }
  return table;
}

Result<std::vector<Sheet>> excel_sheets(const std::string& path, Days days, std::string_view only) {
  TRY_ASSIGN(const Xml book, part_of(path, "xl/workbook.xml"));
  TRY_ASSIGN(const Xml links, part_of(path, "xl/_rels/workbook.xml.rels"));
  std::map<std::string_view, std::string> parts;
  Xml strings;
  std::set<size_t> styles_in_words;
  for (const CPLXMLNode* link : elements_in(links.get(), "Relationship")) {
    const std::string target(text_at(link, "Target"));
    const std::string part = target.starts_with('/') ? target.substr(1) : "xl/" + target;
    parts[text_at(link, "Id")] = part;
    if (days == Days::as_words && text_at(link, "Type").ends_with("/styles")) {
      TRY_ASSIGN(const Xml styles, part_of(path, part));
      styles_in_words = styles_of_days(styles);
    }
    if (!text_at(link, "Type").ends_with("/sharedStrings")) continue;
    TRY_ASSIGN(strings, part_of(path, part));
  }
  const auto shared = elements_in(strings.get(), "si");
  std::vector<Sheet> sheets;
  for (const CPLXMLNode* listed : elements_in(book.get(), "sheet")) {
    if (!only.empty() && text_at(listed, "name") != only) continue;
    TRY_ASSIGN(const Xml sheet, part_of(path, parts[text_at(listed, "id")]));
    TRY_ASSIGN(TextTable table, excel_table(sheet, shared, styles_in_words));
    sheets.push_back({std::string(text_at(listed, "name")), std::move(table)});
  }
  return sheets;
}

std::string open_document_cell(const CPLXMLNode* cell) {
  if (child_of(cell, "value") != nullptr) return shown_number(text_at(cell, "value"));
  if (const auto date = text_at(cell, "date-value"); !date.empty()) return std::string(date);
  if (const auto is = text_at(cell, "boolean-value"); !is.empty()) return is == "true" ? "1" : "0";
  std::string text;
  for (const CPLXMLNode* line : elements_in(cell, "p")) {
    text += (text.empty() ? "" : "\n") + text_within(line);
  }
  return text;
}

// Equal cells and rows are stored once, with their number. Blank ones may fill the whole sheet.
Result<TextTable> open_document_table(const CPLXMLNode* sheet) {
  TextTable table;
  size_t line = 1;
  for (const CPLXMLNode* row : elements_in(sheet, "table-row")) {
    std::vector<std::string> cells;
    size_t end = 0;
    for (const CPLXMLNode* cell : elements_in(row, "table-cell covered-table-cell")) {
      const size_t start = end;
      end += number_at(cell, "number-columns-repeated", 1);
      const std::string text = open_document_cell(cell);
      if (text.empty()) continue;
      if (end > most_columns) return unreadable_workbook();
      cells.resize(start);
      cells.resize(end, text);
    }
    const size_t copies = number_at(row, "number-rows-repeated", 1);
    for (size_t i = 0; i < copies && !cells.empty(); ++i) {
      if (line + i > most_rows) return unreadable_workbook();
      add_unless_blank({line + i, cells}, table.rows);
    }
    line += copies;
  }
  return table;
}

Result<std::vector<Sheet>> open_document_sheets(const std::string& path) {
  TRY_ASSIGN(const Xml content, part_of(path, "content.xml"));
  std::vector<Sheet> sheets;
  for (const CPLXMLNode* sheet : elements_in(content.get(), "table")) {
    TRY_ASSIGN(TextTable table, open_document_table(sheet));
    sheets.push_back({std::string(text_at(sheet, "name")), std::move(table)});
  }
  return sheets;
}

}  // namespace

bool is_workbook_that_we_read(const std::string& path) {
  return boost::iends_with(path, ".ods") ||
         (boost::iends_with(path, ".xlsx") && vector_driver_for(path, GDAL_DCAP_OPEN) == nullptr);
}

Result<std::vector<Sheet>> read_workbook(const std::string& path, Days days,
                                         std::string_view only) {
  auto sheets =
      boost::iends_with(path, ".ods") ? open_document_sheets(path) : excel_sheets(path, days, only);
  if (sheets) std::erase_if(*sheets, [](const Sheet& each) { return each.table.rows.empty(); });
  return sheets;
}

}  // namespace patchcensus
