// A fuzz target feeds any bytes to a decoder, and whatever it accepts to the code that comes next.
#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace patchcensus::fuzz {

using Seeds = std::vector<std::string>;

struct Decoder {
  std::string_view name;
  void (*run)(std::string_view input);
  Seeds (*seeds)();  // Made by the real encoders, so they never go out of date.
};

[[nodiscard]] std::vector<Decoder> map_targets();
[[nodiscard]] std::vector<Decoder> region_targets();
[[nodiscard]] std::vector<Decoder> result_targets();
[[nodiscard]] std::vector<Decoder> table_targets();
[[nodiscard]] std::vector<Decoder> wire_targets();
[[nodiscard]] std::vector<Decoder> text_targets();

}  // namespace patchcensus::fuzz
