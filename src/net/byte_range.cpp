#include "net/byte_range.h"

#include <algorithm>

#include "base/text.h"

namespace patchcensus {

std::optional<ByteRange> parse_range(std::string_view header, uint64_t file_bytes) {
  constexpr std::string_view unit = "bytes=";
  const size_t dash = header.find('-');
  if (!header.starts_with(unit) || dash == std::string_view::npos) return std::nullopt;
  const std::string_view before = header.substr(unit.size(), dash - unit.size());
  const std::string_view after = header.substr(dash + 1);
  const auto first = parse_number<uint64_t>(before);
  const auto last = after.empty() ? UINT64_MAX : parse_number<uint64_t>(after);
  if (!last) return std::nullopt;
  // "-N" asks for the last N bytes.
  if (before.empty() && !after.empty()) {
    return ByteRange{file_bytes - std::min(*last, file_bytes), file_bytes};
  }
  if (!first || *first > *last) return std::nullopt;
  return ByteRange{std::min(*first, file_bytes), *last < file_bytes ? *last + 1 : file_bytes};
}

}  // namespace patchcensus
