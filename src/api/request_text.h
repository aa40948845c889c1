// Reads the parts of a request that a stranger wrote.
#pragma once

#include <map>
#include <string>
#include <string_view>

#include "base/json.h"
#include "base/result.h"

namespace patchcensus {

// With each %XX decoded.
struct Target {
  std::string path;
  std::map<std::string, std::string> query;

  // Empty if it is not there.
  [[nodiscard]] std::string text(const std::string& name) const;
  [[nodiscard]] Result<double> number(const std::string& name, double if_absent) const;

  // True for `?name` and `?name=true`. False for `?name=false`, or if it is not there.
  [[nodiscard]] Result<bool> flag(const std::string& name) const;
};

[[nodiscard]] Result<Target> parse_target(std::string_view target);

// Refuses what is nested deeply or has very many keys: copying the first recurses, and finding a
// key takes time in their number. It also refuses a key that is given twice. With
// `has_many_objects`, the limit on keys is for each object and not for all together.
[[nodiscard]] Result<Json> parse_body(std::string_view body, bool has_many_objects = false);

// Empty if the header holds none.
[[nodiscard]] std::string bearer_token(std::string_view authorization);

// Such as "90d", "12h", "30m" or "45s", of up to a hundred years.
[[nodiscard]] std::optional<int64_t> parse_time_span_ms(std::string_view text);

}  // namespace patchcensus
