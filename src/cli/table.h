// Columns for people to read, and the way out for all results.
#pragma once

#include <string>
#include <vector>

#include "base/result.h"

namespace patchcensus {

using TableRow = std::vector<std::string>;

// `alignment` has an 'l' or an 'r' for each column; further columns are aligned right.
[[nodiscard]] std::string format_table(std::vector<TableRow> rows, std::string_view alignment);

// 1234567.891 with two decimals is "1,234,567.89".
[[nodiscard]] std::string with_commas(double value, int decimals);

// Like the functions around it, this escapes control characters, as the text may be a stranger's.
[[nodiscard]] Result<> print_to_stdout(std::string_view text);

// The bytes as they are, for the contents of a file.
[[nodiscard]] Result<> write_to_stdout(std::string_view text);

// To stderr.
void print_warnings(const std::vector<std::string>& sentences);

}  // namespace patchcensus
