// A table as people save it, such as a legend or a list of sites, with each cell as text.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "raster/gdal.h"

namespace patchcensus {

struct TextRow {
  size_t line = 0;                 // From 1.
  std::vector<std::string> cells;  // Trimmed, and not decoded. The last is not empty.
  bool has_bare_quote = false;     // Such as an inch mark, in a cell without quotes round it.

  // Empty beyond the row's end.
  [[nodiscard]] std::string_view at(size_t column) const {
    return column < cells.size() ? std::string_view(cells[column]) : "";
  }
};

// Trims its cells first.
void add_unless_blank(TextRow row, std::vector<TextRow>& rows);

// Errors here are the rest of a sentence that begins with the file's name.
struct TextTable {
  std::vector<std::string> titles;  // Empty until a header is taken.
  std::vector<TextRow> rows;        // None is blank.
  char separator = ',';

  // Makes that row the titles. Drops the rows above it, and refuses a row that is wider.
  [[nodiscard]] Result<> take_header(size_t row);

  // Those whose plain_title() is one of `wanted`, which are separated by spaces.
  [[nodiscard]] std::vector<size_t> columns_titled(std::string_view wanted) const;

  // For a message, such as "'x' and 'y'".
  [[nodiscard]] std::string titles_of(const std::vector<size_t>& columns) const;
};

// "Class_Name" and "class name" both give "classname".
[[nodiscard]] std::string plain_title(std::string_view title);
[[nodiscard]] bool is_titled(std::string_view title, std::string_view wanted);

// From CSV. Unless it is given here or by Excel's line "sep=;", the separator is the one of tab,
// semicolon and comma that divides the most lines. A quote opens a text only at the start of a
// cell.
[[nodiscard]] Result<TextTable> table_from_text(std::string text,
                                                std::optional<char> separator = {});

// From a sheet or a .dbf file. The names of the fields are the first row.
[[nodiscard]] TextTable table_from_layer(OGRLayerH layer);

}  // namespace patchcensus
