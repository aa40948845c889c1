#include "base/parse_json.h"

#include <algorithm>

#include "base/repeated_keys.h"

namespace patchcensus {

Result<Json> parse_json_object(std::string_view text, std::string_view what) {
  try {
    Json json = Json::parse(text);
    if (!json.is_object()) return fail(Problem::bad_input, "{} must be a JSON object.", what);
    TRY(check_no_repeated_key(text, what));
    return json;
  } catch (const Json::parse_error& error) {
    const std::string_view before = text.substr(0, std::max<size_t>(error.byte, 1) - 1);
    return fail(Problem::bad_input,
                "{} must be a JSON object in UTF-8, but has a mistake at line {}, column {}; look "
                "just before that for a comment, or a comma or quote that is missing or too many.",
                what, 1 + std::ranges::count(before, '\n'), before.size() - before.rfind('\n'));
  } catch (const Json::out_of_range&) {
    return fail(Problem::bad_input, "{} has a number that is too large; correct it.", what);
  }
}

}  // namespace patchcensus
