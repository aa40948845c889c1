#include "raster/text_table.h"

#include <cpl_csv.h>
#include <cpl_string.h>
#include <fmt/format.h>
#include <algorithm>
#include <array>
#include <cctype>

#include "base/text.h"
#include "base/valid_text.h"
#include "raster/vector/feature.h"

namespace patchcensus {
namespace {

constexpr size_t rows_that_show_the_separator = 100;

std::string without_blanks(std::string_view cell) {
  constexpr std::string_view no_break_space = "\xc2\xa0";
  cell = trimmed(cell);
  if (cell.starts_with(no_break_space)) cell.remove_prefix(no_break_space.size());
  if (cell.ends_with(no_break_space)) cell.remove_suffix(no_break_space.size());
  return std::string(trimmed(cell));
}

void add_unless_blank(TextRow row, std::vector<TextRow>& rows) {
  for (std::string& cell : row.cells) cell = without_blanks(cell);
  while (!row.cells.empty() && row.cells.back().empty()) row.cells.pop_back();
  if (!row.cells.empty()) rows.push_back(std::move(row));
}

std::vector<TextRow> rows_in(std::string& text, char separator, size_t most_rows) {
  const std::string path = fmt::format("/vsimem/table-{}.csv", fmt::ptr(&text));
  const File file(GDAL(VSIFileFromMemBuffer)(path.c_str(), reinterpret_cast<GByte*>(text.data()),
                                             text.size(), /*bTakeOwnership=*/FALSE));
  GDAL(VSIUnlink)(path.c_str());
  std::vector<TextRow> rows;
  for (size_t line = 1; rows.size() < most_rows; ++line) {
    char** cells = GDAL(CSVReadParseLine2L)(file.get(), separator);
    if (cells == nullptr) break;
    TextRow row{line, {cells, cells + GDAL(CSLCount)(cells)}};
    GDAL(CSLDestroy)(cells);
    for (const std::string& cell : row.cells) line += std::ranges::count(cell, '\n');
    add_unless_blank(std::move(row), rows);
  }
  return rows;
}

char separator_in(std::string& text) {
  constexpr std::array separators{'\t', ';', ','};
  return *std::ranges::max_element(separators, {}, [&](char separator) {
    return std::ranges::count_if(rows_in(text, separator, rows_that_show_the_separator),
                                 [](const TextRow& row) { return row.cells.size() > 1; });
  });
}

}  // namespace

Result<> TextTable::take_header(size_t row) {
  titles = std::move(rows[row].cells);
  rows.erase(rows.begin(), rows.begin() + static_cast<ptrdiff_t>(row) + 1);
  for (const TextRow& each : rows) {
    if (each.cells.size() <= titles.size()) continue;
    return fail(Problem::bad_input,
                "has {} columns in line {}, but {} in its header; give each column a title, and "
                "put quotes round a text that holds the separator",
                each.cells.size(), each.line, titles.size());
  }
  return {};
}

std::vector<size_t> TextTable::columns_titled(std::string_view wanted) const {
  std::vector<size_t> columns;
  for (size_t column = 0; column < titles.size(); ++column) {
    if (is_titled(titles[column], wanted)) columns.push_back(column);
  }
  return columns;
}

std::string TextTable::titles_of(const std::vector<size_t>& columns) const {
  constexpr size_t longest_title_bytes = 60;
  std::string list;
  for (const size_t& column : columns) {
    if (!list.empty()) list += &column == &columns.back() ? " and " : ", ";
    list += fmt::format("'{}'", shortened(titles[column], longest_title_bytes));
  }
  return list;
}

std::string plain_title(std::string_view title) {
  std::string plain = in_lower_case(title);
  std::erase_if(plain, [](unsigned char byte) { return byte < 128 && std::isalnum(byte) == 0; });
  return plain;
}

bool is_titled(std::string_view title, std::string_view wanted) {
  return std::ranges::count(split(wanted, ' '), plain_title(title)) > 0;
}

Result<TextTable> table_from_text(std::string text, std::optional<char> separator) {
  if (text.find('\0') != std::string::npos) {
    return fail(Problem::bad_input,
                "is in UTF-16, or is no text; save it as CSV in the encoding UTF-8");
  }
  if (constexpr std::string_view mark = "\xef\xbb\xbf"; text.starts_with(mark)) {
    text.erase(0, mark.size());
  }
  if (constexpr std::string_view key = "sep="; text.starts_with(key) && text.size() > key.size()) {
    separator = text[key.size()];
    text.erase(0, text.find_first_of("\r\n"));
  }
  TextTable table{.separator = separator ? *separator : separator_in(text)};
  table.rows = rows_in(text, table.separator, SIZE_MAX);
  // The row with such a quote has taken in all those below it.
  if (std::ranges::count(text, '"') % 2 != 0 && !table.rows.empty()) {
    return fail(Problem::bad_input, "has a quote in line {} that is not closed; remove it",
                table.rows.back().line);
  }
  return table;
}

TextTable table_from_layer(OGRLayerH layer) {
  OGRFeatureDefnH fields = GDAL(OGR_L_GetLayerDefn)(layer);
  TextTable table;
  size_t line = 0;
  const auto add_row = [&](const auto& cell_at) {
    TextRow row{++line};
    for (int i = 0; i < GDAL(OGR_FD_GetFieldCount)(fields); ++i) row.cells.emplace_back(cell_at(i));
    add_unless_blank(std::move(row), table.rows);
  };
  add_row([&](int i) { return GDAL(OGR_Fld_GetNameRef)(GDAL(OGR_FD_GetFieldDefn)(fields, i)); });
  GDAL(OGR_L_ResetReading)(layer);
  while (const Feature feature{GDAL(OGR_L_GetNextFeature)(layer)}) {
    add_row([&](int i) { return GDAL(OGR_F_GetFieldAsString)(feature.get(), i); });
  }
  return table;
}

}  // namespace patchcensus
