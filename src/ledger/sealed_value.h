// etcd's database has no checksums, so each value is stored with a checksum of itself and its key:
//
//     "PCkv" | checksum of key and value (8 bytes) | value
//
// The key must be covered. A flipped bit there makes a record vanish while its value stays intact.
#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace patchcensus {

[[nodiscard]] std::string seal_value(std::string_view key, std::string_view value);

// The value inside `stored`, or nothing if it or its key is damaged.
[[nodiscard]] std::optional<std::string_view> unseal_value(std::string_view key,
                                                           std::string_view stored);

}  // namespace patchcensus
