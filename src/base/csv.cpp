#include "base/csv.h"

#include "base/printable.h"
#include "base/text.h"

namespace patchcensus {
namespace {

bool is_signed_number(std::string_view text) {
  return (text.starts_with('-') || text.starts_with('+')) &&
         text.find_first_not_of("0123456789.eE+-") == std::string_view::npos &&
         text.find_first_of("+-", 1) != 1 && parse_number<double>(text.substr(1));
}

// Looking past apostrophes makes the escape reversible: "'=1" is written as "''=1".
bool begins_a_formula(std::string_view text) {
  const size_t first = text.find_first_not_of("'\" ");
  return first != std::string_view::npos &&
         std::string_view("=+-@").find(text[first]) != std::string_view::npos;
}

// Where the comma is the decimal mark, spreadsheets split a line at semicolons instead.
bool may_begin_a_cell(std::string_view text, size_t at) {
  return at == 0 || text[at - 1] == ';';
}

}  // namespace

std::string escape_formulas(std::string_view text) {
  if (is_signed_number(text)) return std::string(text);
  std::string escaped;
  for (size_t at = 0; at < text.size(); ++at) {
    if (may_begin_a_cell(text, at) && begins_a_formula(text.substr(at))) escaped += '\'';
    escaped += text[at];
  }
  return escaped;
}

std::string csv_field(const std::string& text) {
  std::string field = escape_formulas(printable(text));
  if (field.find_first_of(",\"") == std::string::npos) return field;
  std::string quoted = "\"";
  for (const char letter : field) quoted.append(letter == '"' ? 2 : 1, letter);
  return quoted + '"';
}

}  // namespace patchcensus
