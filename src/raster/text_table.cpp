#include "raster/text_table.h"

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

// GDAL's parser will not do, since it lets an inch mark open a text.
class RowReader {
 public:
  RowReader(std::string_view text, char separator) : rest_(text), ends_{separator, '\r', '\n'} {}

  [[nodiscard]] std::vector<TextRow> rows(size_t most_rows) {
    std::vector<TextRow> found;
    while (!rest_.empty() && found.size() < most_rows) {
      TextRow row{line_};
      do add_cell(row);
      while (skip(ends_.substr(0, 1)));
      skip_line_end();
      add_unless_blank(std::move(row), found);
    }
    return found;
  }

  std::optional<size_t> line_of_open_quote;

 private:
  bool skip(std::string_view start) {
    const bool is_there = rest_.starts_with(start);
    if (is_there) rest_.remove_prefix(start.size());
    return is_there;
  }

  bool skip_line_end() {
    const bool is_there = skip("\r\n") || skip("\n") || skip("\r");
    if (is_there) ++line_;
    return is_there;
  }

  void add_cell(TextRow& row) {
    std::string& cell = row.cells.emplace_back();
    const size_t first_line = line_;
    if (ends_[0] != ' ') rest_.remove_prefix(std::min(rest_.find_first_not_of(' '), rest_.size()));
    bool is_open = skip("\"");
    while (is_open && !rest_.empty()) {
      if (skip_line_end()) {
        cell += '\n';
      } else if (skip("\"") && !rest_.starts_with('"')) {
        is_open = false;
      } else {
        cell += rest_.front();
        rest_.remove_prefix(1);
      }
    }
    const std::string_view bare = rest_.substr(0, rest_.find_first_of(ends_));
    rest_.remove_prefix(bare.size());
    cell += bare;
    row.has_bare_quote |= bare.find('"') != std::string_view::npos;
    // What seemed to close a text of several lines has then opened another.
    is_open |= line_ != first_line && !trimmed(bare).empty();
    if (is_open && !line_of_open_quote) line_of_open_quote = first_line;
  }

  std::string_view rest_;
  std::string ends_;  // Of a cell. The separator comes first.
  size_t line_ = 1;
};

char separator_in(std::string_view text) {
  constexpr std::array separators{'\t', ';', ','};
  return *std::ranges::max_element(separators, {}, [&](char separator) {
    return std::ranges::count_if(RowReader(text, separator).rows(rows_that_show_the_separator),
                                 [](const TextRow& row) { return row.cells.size() > 1; });
  });
}

}  // namespace

void add_unless_blank(TextRow row, std::vector<TextRow>& rows) {
  for (std::string& cell : row.cells) cell = without_blanks(cell);
  while (!row.cells.empty() && row.cells.back().empty()) row.cells.pop_back();
  if (!row.cells.empty()) rows.push_back(std::move(row));
}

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
  RowReader reader(text, table.separator);
  table.rows = reader.rows(SIZE_MAX);
  if (reader.line_of_open_quote) {
    return fail(Problem::bad_input, "has a quote in line {} that is not closed; remove it",
                *reader.line_of_open_quote);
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
