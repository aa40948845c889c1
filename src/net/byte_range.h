// A range of a file's bytes, as HTTP's Range header asks for it (RFC 9110, section 14).
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

namespace patchcensus {

struct ByteRange {
  uint64_t first = 0;
  uint64_t end = 0;  // One past the last byte.

  [[nodiscard]] uint64_t size() const { return end - first; }
  bool operator==(const ByteRange&) const = default;
};

// The bytes of the file that the header asks for, which are none if it asks beyond the end.
// Gives nothing if the header is to be ignored: it is empty, malformed or lists several ranges.
[[nodiscard]] std::optional<ByteRange> parse_range(std::string_view header, uint64_t file_bytes);

}  // namespace patchcensus
