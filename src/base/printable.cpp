#include "base/printable.h"

#include <fmt/format.h>

#include <algorithm>

namespace patchcensus {
namespace {

struct Character {
  unsigned code = 0;
  size_t bytes = 0;
};

bool may_begin_a_control(unsigned char byte) {
  return byte < 0x20 || byte == 0x7f || byte == 0xc2 || byte == 0xe2;
}

// A result may have hundreds of megabytes, so the inner loop is one that becomes vector code.
size_t count_plain_bytes(std::string_view text) {
  constexpr size_t stride = 64;
  size_t at = 0;
  for (; at + stride <= text.size(); at += stride) {
    uint8_t unusual = 0;
    for (size_t i = 0; i < stride; ++i)
      unusual |= static_cast<uint8_t>(text[at + i] - ' ') > '~' - ' ' ? 1 : 0;
    if (unusual != 0) break;
  }
  return std::find_if(text.begin() + at, text.end(), may_begin_a_control) - text.begin();
}

// The control character that `text` begins with, in UTF-8. It has no bytes if there is none.
Character control_at_start(std::string_view text) {
  const auto byte = [&](size_t i) { return i < text.size() ? static_cast<uint8_t>(text[i]) : 0U; };
  if (byte(0) < 0x80) return {byte(0), 1};
  if ((byte(1) & 0xc0) != 0x80) return {};
  if (byte(0) == 0xc2) return byte(1) < 0xa0 ? Character{byte(1), 2} : Character{};
  if ((byte(2) & 0xc0) != 0x80) return {};
  const unsigned code = 0x2000 | (byte(1) & 0x3f) << 6 | (byte(2) & 0x3f);
  const bool moves_text = (code >= 0x2028 && code <= 0x202e) || (code >= 0x2066 && code <= 0x2069);
  return moves_text ? Character{code, 3} : Character{};
}

}  // namespace

std::string printable(std::string_view text, std::string_view kept) {
  std::string shown;
  shown.reserve(text.size());
  for (;;) {
    const size_t plain_bytes = count_plain_bytes(text);
    shown += text.substr(0, plain_bytes);
    text.remove_prefix(plain_bytes);
    if (text.empty()) return shown;
    const Character control = control_at_start(text);
    if (control.bytes == 0 || kept.find(text.front()) != std::string_view::npos) {
      shown += text.front();
      text.remove_prefix(1);
    } else {
      shown += fmt::format("\\u{:04x}", control.code);
      text.remove_prefix(control.bytes);
    }
  }
}

}  // namespace patchcensus
