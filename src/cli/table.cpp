#include "cli/table.h"

#include <algorithm>
#include <cstdio>
#include <cstring>

#include "base/printable.h"
#include "cli/process_setup.h"

namespace patchcensus {
namespace {

size_t characters_in(const std::string& utf8) {
  return std::ranges::count_if(utf8, [](char byte) { return (byte & 0xc0) != 0x80; });
}

}  // namespace

std::string format_table(std::vector<TableRow> rows, std::string_view alignment) {
  for (TableRow& row : rows) {
    for (std::string& cell : row) cell = printable(cell);
  }
  std::vector<size_t> widths;
  for (const TableRow& row : rows) {
    widths.resize(std::max(widths.size(), row.size()));
    for (size_t i = 0; i < row.size(); ++i) widths[i] = std::max(widths[i], characters_in(row[i]));
  }
  std::string text;
  for (const TableRow& row : rows) {
    std::string line;
    for (size_t i = 0; i < row.size(); ++i) {
      if (widths[i] == 0) continue;
      const std::string padding(widths[i] - characters_in(row[i]), ' ');
      line += i < alignment.size() && alignment[i] == 'l' ? row[i] + padding : padding + row[i];
      line += "  ";
    }
    text += line.substr(0, line.find_last_not_of(' ') + 1) + '\n';
  }
  return text;
}

std::string with_commas(double value, int decimals) {
  std::string text = fmt::format("{:.{}f}", value, decimals);
  const size_t first_digit = value < 0 ? 1 : 0;
  for (size_t at = std::min(text.find('.'), text.size()); at > first_digit + 3; at -= 3) {
    text.insert(at - 3, ",");
  }
  return text;
}

Result<> print_to_stdout(std::string_view text) {
  return write_to_stdout(printable(text, "\n\t"));
}

Result<> write_to_stdout(std::string_view text) {
  if (std::fwrite(text.data(), 1, text.size(), stdout) == text.size() && std::fflush(stdout) == 0) {
    return {};
  }
  end_if_pipe_is_broken(errno);
  return fail(Problem::bad_input, "The output cannot be written ({}); send it somewhere else.",
              std::strerror(errno));
}

void print_warnings(const std::vector<std::string>& sentences) {
  for (const std::string& sentence : sentences)
    fmt::print(stderr, "patchcensus: warning: {}\n", printable(sentence));
}

}  // namespace patchcensus
