#include "regions/json_view.h"

#include <array>
#include <nlohmann/json.hpp>

#include "base/text.h"

namespace patchcensus {
namespace {

constexpr int max_depth = 32;

constexpr std::array<bool, 256> set_of(std::string_view letters) {
  std::array<bool, 256> set{};
  for (const unsigned char letter : letters) set[letter] = true;
  return set;
}

constexpr auto separators = set_of(" \t\r\n,:");
constexpr auto structure = set_of("[]{}\"");

// From its opening quotation mark.
size_t string_length(std::string_view text) {
  size_t i = 1;
  while (i < text.size() && text[i] != '"') i += text[i] == '\\' ? 2 : 1;
  return i + 1;
}

// Of the string, array or object with which `text` begins; or npos if that is nested too deep.
size_t nested_length(std::string_view text) {
  int depth = 0;
  for (size_t i = 0; i < text.size(); ++i) {
    if (!structure[static_cast<uint8_t>(text[i])]) continue;
    if (text[i] == '"') {
      i += string_length(text.substr(i)) - 1;
    } else if (text[i] == ']' || text[i] == '}') {
      --depth;
    } else if (++depth > max_depth) {
      return std::string_view::npos;
    }
    if (depth == 0) return i + 1;
  }
  return text.size();
}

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
  const std::string_view object = text.substr(std::min(text.find_first_of("[{\""), text.size()));
  const size_t length = nested_length(object);
  if (length == std::string_view::npos) {
    return fail(Problem::bad_input, "The body may have {} levels at most.", max_depth);
  }
  if (object.starts_with('{') && nlohmann::json::accept(text)) {
    return JsonView(object.substr(0, length));
  }
  return fail(Problem::bad_input, "The body must be a JSON object.");
}

std::string JsonView::string() const {
  if (!is_string()) return "";
  if (text_.find('\\') == text_.npos) return std::string(text_.substr(1, text_.size() - 2));
  return nlohmann::json::parse(text_).get<std::string>();
}

std::optional<double> JsonView::number() const {
  return parse_number<double>(text_);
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
