// A result as it is stored and sent: JSON, laid out so that its regions need no parsing on the way.
#pragma once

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

// Each region is on a line of its own, by which the second function finds them again.
[[nodiscard]] std::string to_text(const Json& json, const std::vector<std::string>& regions);
[[nodiscard]] Result<ResultDocument> parse_result(std::string_view text);

// The same text in pieces, for those who never hold all of it. `document` is on one line.
[[nodiscard]] std::string_view text_before_entry(size_t region);
[[nodiscard]] std::string text_after_entries(std::string_view document);

// Names come from files, in whatever encoding. This replaces what is not UTF-8, as JSON requires.
[[nodiscard]] std::string on_one_line(const Json& json);

}  // namespace patchcensus
