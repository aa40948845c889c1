#include "api/request_text.h"

#include <strings.h>
#include <charconv>
#include <cmath>

#include "base/repeated_keys.h"
#include "base/text.h"

namespace patchcensus {
namespace {

constexpr size_t max_target_bytes = 2'048;
constexpr int max_depth = 16;
constexpr int max_keys = 2'048;

// Counts levels and keys as the parser meets them, and builds nothing.
class SizeCheck final : public nlohmann::detail::json_sax_acceptor<Json> {
 public:
  explicit SizeCheck(int most_keys) : keys_left_(most_keys) {}

  [[nodiscard]] bool is_too_large() const { return is_too_large_; }

  bool key(std::string& /*name*/) {
    return require(--keys_left_ >= 0 && ++keys_.back() <= max_keys);
  }
  bool start_object(size_t /*size*/) {
    keys_.push_back(0);
    return require(std::ssize(keys_) <= max_depth);
  }
  bool start_array(size_t size) { return start_object(size); }
  bool end_object() {
    keys_.pop_back();
    return true;
  }
  bool end_array() { return end_object(); }

 private:
  bool require(bool fits) {
    is_too_large_ = !fits;
    return fits;
  }

  std::vector<int> keys_;  // Of each level that is open.
  int keys_left_;
  bool is_too_large_ = false;
};

Result<std::string> percent_decode(std::string_view text) {
  std::string decoded;
  for (size_t i = 0; i < text.size(); ++i) {
    auto byte = static_cast<uint8_t>(text[i]);
    if (byte == '%') {
      const std::string_view hex = text.substr(i + 1, 2);
      if (hex.size() != 2 || std::from_chars(hex.begin(), hex.end(), byte, 16).ptr != hex.end()) {
        return fail(Problem::bad_input, "The URL has a stray %; write it as %25.");
      }
      i += 2;
    }
    decoded.push_back(static_cast<char>(byte));
  }
  return decoded;
}

}  // namespace

std::string Target::text(const std::string& name) const {
  const auto found = query.find(name);
  return found == query.end() ? "" : found->second;
}

Result<bool> Target::flag(const std::string& name) const {
  const std::string value = text(name);
  if (value.empty() || value == "true" || value == "false")
    return query.contains(name) && value != "false";
  return fail(Problem::bad_input, "The parameter {} must be true or false.", name);
}

Result<double> Target::number(const std::string& name, double if_absent) const {
  if (!query.contains(name)) return if_absent;
  const auto value = parse_number<double>(query.at(name));
  if (value && std::isfinite(*value) && *value >= 0) return *value;
  return fail(Problem::bad_input, "'{}' must be a number, 0 or more.", name);
}

Result<Target> parse_target(std::string_view target) {
  if (target.size() > max_target_bytes) {
    return fail(Problem::bad_input, "The URL may have {} bytes at most.", max_target_bytes);
  }
  const size_t mark = target.find('?');
  Target parsed;
  TRY_ASSIGN(parsed.path, percent_decode(target.substr(0, mark)));
  if (mark == std::string_view::npos) return parsed;
  for (const std::string_view pair : split(target.substr(mark + 1), '&')) {
    const std::string_view name = pair.substr(0, pair.find('='));
    TRY_ASSIGN(parsed.query[std::string(name)],
               percent_decode(pair.substr(std::min(pair.size(), name.size() + 1))));
  }
  return parsed;
}

Result<Json> parse_body(std::string_view body, bool has_many_objects) {
  // Json::parse can take a callback for such checks, but it then searches a list whenever one of
  // its objects ends. That took 0.11 s for 64 KB of [{},{},...].
  SizeCheck check(has_many_objects ? std::numeric_limits<int>::max() : max_keys);
  Json::sax_parse(body, &check);
  if (check.is_too_large()) {
    return fail(Problem::bad_input, "The body may have {} levels and {} keys at most.", max_depth,
                max_keys);
  }
  Json parsed = Json::parse(body, nullptr, false);
  if (!parsed.is_object()) return fail(Problem::bad_input, "The body must be a JSON object.");
  TRY(check_no_repeated_key(body, "The body"));
  return parsed;
}

std::string bearer_token(std::string_view authorization) {
  constexpr std::string_view scheme = "Bearer ";
  if (authorization.size() <= scheme.size() ||
      strncasecmp(authorization.data(), scheme.data(), scheme.size()) != 0) {
    return "";
  }
  return std::string(authorization.substr(scheme.size()));
}

std::optional<int64_t> parse_time_span_ms(std::string_view text) {
  constexpr int64_t day_seconds = 86'400;
  for (const auto& [unit, seconds] :
       {std::pair<char, int64_t>{'s', 1}, {'m', 60}, {'h', 3'600}, {'d', day_seconds}}) {
    if (!text.ends_with(unit)) continue;
    const auto count = parse_number<uint32_t>(text.substr(0, text.size() - 1));
    if (count && *count * seconds <= 36'525 * day_seconds) return *count * seconds * 1000;
  }
  return std::nullopt;
}

}  // namespace patchcensus
