#include "net/url.h"

#include <fmt/core.h>

namespace patchcensus {

std::string percent_encode(std::string_view text, std::string_view keep) {
  std::string encoded;
  for (const char letter : text) {
    const bool plain = (letter >= 'a' && letter <= 'z') || (letter >= 'A' && letter <= 'Z') ||
                       (letter >= '0' && letter <= '9');
    if (plain || keep.find(letter) != std::string_view::npos) {
      encoded += letter;
    } else {
      encoded += fmt::format("%{:02X}", static_cast<unsigned char>(letter));
    }
  }
  return encoded;
}

std::string_view origin_of(std::string_view url) {
  if (!url.starts_with("http://") && !url.starts_with("https://")) return {};
  const size_t host = url.find('/') + 2;
  const size_t end = url.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789.-:", host);
  return end != url.npos && end > host && url[end] == '/' ? url.substr(0, end) : "";
}

}  // namespace patchcensus
