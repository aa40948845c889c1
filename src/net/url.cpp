#include "net/url.h"

#include <fmt/format.h>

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

bool is_below(std::string_view url, std::string_view prefix) {
  if (prefix.empty() || !url.starts_with(prefix)) return false;
  return prefix.ends_with('/') || url.size() == prefix.size() || url[prefix.size()] == '/';
}

std::string take_login(std::string& url) {
  const size_t scheme_end = url.find("://");
  if (scheme_end == url.npos || !url.starts_with("http")) return "";
  const size_t host = scheme_end + 3;
  const size_t sign = url.rfind('@', url.find_first_of("/?", host));
  if (sign == url.npos || sign < host) return "";
  std::string login = url.substr(host, sign + 1 - host);
  url.erase(host, login.size());
  return login;
}

std::string without_secrets(std::string url) {
  take_login(url);
  return url.substr(0, url.find('?'));
}

}  // namespace patchcensus
