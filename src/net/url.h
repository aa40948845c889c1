#pragma once

#include <string>
#include <string_view>

namespace patchcensus {

// Writes as %XX every byte that is not a letter, a digit or one of `keep`.
[[nodiscard]] std::string percent_encode(std::string_view text, std::string_view keep = "-._~");

// Such as "https://example.org:8443". Empty unless the URL begins with a plain one and a slash.
[[nodiscard]] std::string_view origin_of(std::string_view url);

// Whether `url` is `prefix`, or lies in the folder of that name.
[[nodiscard]] bool is_below(std::string_view url, std::string_view prefix);

// Cuts any "user:password@" out of the URL, and returns it.
std::string take_login(std::string& url);

// Without that and its query, so that it may be shown to anybody.
[[nodiscard]] std::string without_secrets(std::string url);

}  // namespace patchcensus
