// Splits the text of a reclass into its rules.
#pragma once

#include "base/text.h"

namespace patchcensus {

// A comma, the end of a line or both separate them. Only a comma too many gives an empty one.
[[nodiscard]] inline std::vector<std::string_view> rules_in(std::string_view text) {
  std::vector<std::string_view> rules;
  for (const std::string_view lines : split(text, ',')) {
    if (trimmed(lines).empty()) rules.emplace_back();
    for (const std::string_view line : split(lines, '\n')) {
      if (!trimmed(line).empty()) rules.push_back(trimmed(line));
    }
  }
  return rules;
}

}  // namespace patchcensus
