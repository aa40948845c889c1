// The sheets of an .xlsx or .ods file, for a GDAL that lacks those drivers, as the wheel's does.
// Both formats are XML in a zip archive, which any GDAL can unpack and parse.
#pragma once

#include "raster/text_table.h"

namespace patchcensus {

struct Sheet {
  std::string name;
  TextTable table;
};

// Every .ods is one, since GDAL's driver takes a comment for part of its cell.
// Requires: all of GDAL's drivers are registered.
[[nodiscard]] bool is_workbook_that_we_read(const std::string& path);

// An .xlsx file stores a date or a time as a number of days, which only its format tells.
enum class Days { as_number, as_words };
inline constexpr std::string_view days_in_words = "a date or a time";

// Those that have rows. A cell gives its stored value. An error is the rest of a sentence that
// begins with the file's name. Of an .xlsx file, `only` may name the one sheet to read.
[[nodiscard]] Result<std::vector<Sheet>> read_workbook(const std::string& path,
                                                       Days days = Days::as_number,
                                                       std::string_view only = "");

}  // namespace patchcensus
