// A result as it is stored and sent: JSON, laid out so that its regions need no parsing on the way.
//
// A result is held as a document without its regions, and an entry for each region. In a result of
// several maps (layers.h), each layer of the document says how many of the entries are its own.
#pragma once

#include <map>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/json.h"
#include "base/result.h"

namespace patchcensus {

struct ResultDocument {
  Json json;
  std::vector<std::string> regions;  // Empty unless the job has some.
};

// The text between the entries, for those who never hold all of them.
class ResultLayout {
 public:
  // `document` is on one line.
  ResultLayout(std::string document, size_t entries);

  [[nodiscard]] std::string_view before(size_t entry) const;
  [[nodiscard]] const std::string& ending() const { return ending_; }

 private:
  std::map<size_t, std::string> openings_;  // Before the first entry of each list.
  std::string ending_;
};

// Each region is on a line of its own, by which parse_result finds them again.
[[nodiscard]] std::string to_text(const Json& json, const std::vector<std::string>& regions);
[[nodiscard]] std::string with_entries(std::string document, std::span<const std::string> regions);
[[nodiscard]] Result<ResultDocument> parse_result(std::string_view text);

// Names come from files, in whatever encoding. This replaces what is not UTF-8, as JSON requires.
[[nodiscard]] std::string on_one_line(const Json& json);

}  // namespace patchcensus
