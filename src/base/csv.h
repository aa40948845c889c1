#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace patchcensus {

// Text as a field that is harmless on a terminal and in a spreadsheet, and quoted if it has to be.
// The page and the Python package have the same rule.
[[nodiscard]] std::string csv_field(const std::string& text);

// Puts an apostrophe before whatever a spreadsheet would run: "=1+1" becomes "'=1+1". A number such
// as "-12.5" stays as it is.
[[nodiscard]] std::string escape_formulas(std::string_view text);
[[nodiscard]] std::string unescape_formulas(std::string_view escaped);

// Reads records of such fields, from text that comes in pieces.
class CsvReader {
 public:
  // Consumes `text` up to the end of a record. Null if it runs out first; the next call goes on.
  [[nodiscard]] const std::vector<std::string>* next_record(std::string_view& text) {
    if (!quoted_ && last_ == '\n') fields_.assign(1, "");
    while (!text.empty()) {
      const char before = last_;
      last_ = text.front();
      text.remove_prefix(1);
      if (last_ == '"') {
        quoted_ = !quoted_;
        if (quoted_ && before == '"') fields_.back() += '"';
      } else if (!quoted_ && last_ == '\n') {
        return &fields_;
      } else if (!quoted_ && last_ == ',') {
        fields_.emplace_back();
      } else {
        fields_.back() += last_;
      }
    }
    return nullptr;
  }

 private:
  std::vector<std::string> fields_;
  bool quoted_ = false;
  char last_ = '\n';
};

}  // namespace patchcensus
