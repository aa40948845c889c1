// Checks and skips JSON without converting its numbers, which make up nearly all of a GeoJSON text.
#pragma once

#include <string_view>

namespace patchcensus {

inline constexpr int max_json_depth = 32;

enum class JsonSyntax { valid, invalid, too_deep };

// Accepts what nlohmann::json does, up to that depth, about ten times as fast.
[[nodiscard]] JsonSyntax check_json(std::string_view text);

// Of the string, array or object with which `text` begins. If that array or object is not
// valid, it is some length within the text.
[[nodiscard]] size_t nested_length(std::string_view text);

}  // namespace patchcensus
