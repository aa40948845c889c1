#include "regions/json_view.h"

#include <array>
#include <nlohmann/json.hpp>

#include "base/repeated_keys.h"
#include "base/text.h"
#include "regions/json_syntax.h"

namespace patchcensus {
namespace {

// Far more than the columns of any table.
constexpr size_t max_keys = 16'384;

constexpr std::array<bool, 256> set_of(std::string_view letters) {
  std::array<bool, 256> set{};
  for (const unsigned char letter : letters) set[letter] = true;
  return set;
}

constexpr auto separators = set_of(" \t\r\n,:");
constexpr auto structure = set_of("[]{}\"");

// Removes the next value from `text`, which is valid JSON, and returns it. Empty at the end.
std::string_view take_value(std::string_view& text) {
  const auto is_separator = [](unsigned char letter) { return separators[letter]; };
  text.remove_prefix(std::ranges::find_if_not(text, is_separator) - text.begin());
  if (text.empty()) return text;
  const size_t length = structure[static_cast<uint8_t>(text.front())]
                            ? nested_length(text)
                            : std::ranges::find_if(text, is_separator) - text.begin();
  const std::string_view value = text.substr(0, length);
  text.remove_prefix(value.size());
  return value;
}

}  // namespace

Result<JsonView> JsonView::of_object(std::string_view text) {
  const JsonSyntax syntax = check_json(text);
  if (syntax == JsonSyntax::too_deep) {
    return fail(Problem::bad_input, "The body may have {} levels at most.", max_json_depth);
  }
  if (syntax == JsonSyntax::valid && text[text.find_last_not_of(" \t\r\n")] == '}') {
    TRY(check_no_repeated_key(text, "The body", max_keys));
    return of_checked_object(text);
  }
  return fail(Problem::bad_input, "The body must be a JSON object.");
}

JsonView JsonView::of_checked_object(std::string_view text) {
  return JsonView(text.substr(0, text.rfind('}') + 1).substr(text.find('{')));
}

std::string JsonView::string() const {
  if (!is_string()) return "";
  if (text_.find('\\') == text_.npos) return std::string(text_.substr(1, text_.size() - 2));
  return nlohmann::json::parse(text_).get<std::string>();
}

std::optional<double> JsonView::number() const {
  return parse_number<double>(text_);
}

// This is where nearly all of a GeoJSON text goes, so it passes over each number only once.
std::optional<std::array<double, 2>> JsonView::first_two_numbers() const {
  if (!is_array()) return std::nullopt;
  std::array<double, 2> numbers{};
  const char* at = text_.data() + 1;
  for (double& number : numbers) {
    while (separators[static_cast<uint8_t>(*at)]) ++at;
    const auto [end, error] = std::from_chars(at, text_.data() + text_.size(), number);
    if (error != std::errc{}) return std::nullopt;
    at = end;
  }
  return numbers;
}

std::optional<JsonView> JsonView::find(std::string_view key) const {
  if (!is_object()) return std::nullopt;
  for (Iterator member = begin(); member != end(); ++member) {
    if (member.key().string() == key) return *member;
  }
  return std::nullopt;
}

JsonView JsonView::operator[](std::string_view key) const {
  return find(key).value_or(JsonView());
}

JsonView::Iterator JsonView::begin() const {
  Iterator first;
  first.has_keys_ = is_object();
  if (is_array() || is_object()) first.rest_ = text_.substr(1, text_.size() - 2);
  return ++first;
}

JsonView::Iterator& JsonView::Iterator::operator++() {
  if (has_keys_) key_ = take_value(rest_);
  value_ = take_value(rest_);
  return *this;
}

}  // namespace patchcensus
