#include "grid/fill.h"

#include <fmt/ranges.h>
#include <cmath>

#include "base/text.h"

namespace patchcensus {

Result<Fill> parse_fill(std::string_view text) {
  constexpr size_t most_values = 8;
  Fill fill;
  for (const std::string_view word : split(text, ',')) {
    const auto value = parse_number<double>(word);
    if (word == "none") {
      fill.is_complete = true;
    } else if (word == "negative") {
      fill.has_negatives = true;
    } else if (value && !std::isnan(*value) && fill.values.size() < most_values) {
      if (std::ranges::count(fill.values, *value) == 0) fill.values.push_back(*value);
    } else {
      return fail(Problem::bad_input,
                  "--fill must be none, negative, or up to {} numbers such as 0,255.", most_values);
    }
  }
  return fill;
}

std::string to_string(const Fill& fill) {
  std::vector<std::string> words;
  words.reserve(fill.values.size());
  for (const double value : fill.values) words.push_back(fmt::format("{}", value));
  if (fill.has_negatives) words.emplace_back("negative");
  if (fill.is_complete) words.emplace_back("none");
  return fmt::to_string(fmt::join(words, ","));
}

std::optional<Code> as_code(double value) {
  if (value < min_code || value > max_code || value != std::floor(value)) return std::nullopt;
  return static_cast<Code>(value);
}

}  // namespace patchcensus
