#include "base/valid_text.h"

#include <algorithm>

#include "base/json.h"

namespace patchcensus {

std::string valid_text(const std::string& text) {
  const auto is_ascii = [](char byte) { return static_cast<unsigned char>(byte) < 0x80; };
  if (std::ranges::all_of(text, is_ascii)) return text;
  return Json::parse(Json(text).dump(-1, ' ', false, Json::error_handler_t::replace));
}

std::string shortened(const std::string& text, size_t most_bytes) {
  if (text.size() <= most_bytes) return valid_text(text);
  return valid_text(text.substr(0, most_bytes)) + "...";
}

}  // namespace patchcensus
