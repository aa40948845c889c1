#include "base/repeated_keys.h"

#include <algorithm>
#include <string>
#include <vector>

#include "base/json.h"
#include "base/valid_text.h"

namespace patchcensus {
namespace {

constexpr size_t longest_quotation = 60;

// With its quotation marks. One that has no end takes the rest of the text.
std::string_view string_at_start_of(std::string_view text) {
  for (size_t end = text.find('"', 1); end != text.npos; end = text.find('"', end + 1)) {
    const size_t backslashes = end - 1 - text.find_last_not_of('\\', end - 1);
    if (backslashes % 2 == 0) return text.substr(0, end + 1);
  }
  return text;
}

// "a" and "\u0061" are the same key.
std::string unquoted(std::string_view quoted) {
  if (quoted.find('\\') != quoted.npos) {
    if (const Json key = Json::parse(quoted, nullptr, false); key.is_string()) return key;
  }
  return std::string(quoted.substr(1, quoted.size() - 2));
}

}  // namespace

Result<> check_no_repeated_key(std::string_view json, std::string_view what, size_t max_keys) {
  std::vector<std::string> keys;  // Of the objects that are open, outermost first.
  std::vector<ptrdiff_t> starts;  // Where the keys of each of them begin.
  std::string_view last_string;
  for (size_t at = 0; at < json.size(); ++at) {
    const char letter = json[at];
    if (letter == '"') {
      last_string = string_at_start_of(json.substr(at));
      at += last_string.size() - 1;
    } else if (letter == ':' && !last_string.empty()) {
      if (keys.size() == max_keys) {
        return fail(Problem::bad_input, "{} may have {} keys in one object at most.", what,
                    max_keys);
      }
      keys.push_back(unquoted(std::exchange(last_string, {})));
    } else if (letter == '{') {
      starts.push_back(std::ssize(keys));
    } else if (letter == '}' && !starts.empty()) {
      const auto first = keys.begin() + starts.back();
      std::sort(first, keys.end());
      if (const auto twice = std::adjacent_find(first, keys.end()); twice != keys.end()) {
        return fail(Problem::bad_input, "{} has the key '{}' twice in one object; give it once.",
                    what, valid_text(twice->substr(0, longest_quotation)));
      }
      keys.erase(first, keys.end());
      starts.pop_back();
    }
  }
  return {};
}

}  // namespace patchcensus
