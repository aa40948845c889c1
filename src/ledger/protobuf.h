// Reads the small protocol buffers in etcd's files, without their schemas.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "base/bytes.h"

namespace patchcensus {

// Both arrays are indexed by field number. A field that is absent is zero or empty.
struct Protobuf {
  static constexpr size_t max_fields = 7;

  std::array<uint64_t, max_fields> numbers{};
  std::array<std::string_view, max_fields> bytes{};
  bool well_formed = false;
};

// The result points into `encoded`.
[[nodiscard]] inline Protobuf parse_protobuf(std::string_view encoded) {
  constexpr uint64_t number_type = 0;
  constexpr uint64_t bytes_type = 2;
  Protobuf message;
  Reader reader(encoded);
  while (!reader.at_end()) {
    const uint64_t tag = reader.number();
    const uint64_t field = tag / 8;
    if (!reader.require(field > 0 && field < Protobuf::max_fields)) break;
    if (tag % 8 == bytes_type) {
      message.bytes[field] = reader.text();
    } else if (reader.require(tag % 8 == number_type)) {
      message.numbers[field] = reader.number();
    }
  }
  message.well_formed = reader.ok();
  return message;
}

}  // namespace patchcensus
