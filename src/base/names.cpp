#include "base/names.h"

#include <fmt/format.h>

#include <algorithm>
#include <cctype>

namespace patchcensus {

Result<> check_name(std::string_view what, std::string_view name) {
  constexpr size_t longest = 100;
  const auto is_plain = [](unsigned char letter) { return std::isalnum(letter) != 0; };
  const auto is_allowed = [&](char letter) {
    return is_plain(letter) || std::string_view("._-@").find(letter) != std::string_view::npos;
  };
  if (!name.empty() && name.size() <= longest && is_plain(name.front()) &&
      std::ranges::all_of(name, is_allowed)) {
    return {};
  }
  return fail(Problem::bad_input,
              "'{}' cannot name a {}; use up to {} letters, digits and . _ - @, beginning with a "
              "letter or a digit.",
              name.substr(0, longest), what, longest);
}

Result<> check_pattern(std::string_view what, std::string_view pattern) {
  std::string as_name(pattern);
  std::ranges::replace(as_name, '*', 'x');
  return check_name(what, as_name) ? Result<>() : check_name(what, pattern);
}

}  // namespace patchcensus
