// The commands that our messages about rasters recommend. tests/cli/test_advice.py runs each one.
//
// They all write a VRT. That takes no time and no space, and the gaps of a mosaic stay no-data,
// whereas a copy in a GeoTIFF would fill them with class 0. A warning is stored with an imported
// map and shown to other users, so its command says INPUT in place of the file's path.
#pragma once

#include <string>
#include <string_view>

namespace patchcensus {

// `text`, quoted if a shell would otherwise split or expand it.
[[nodiscard]] std::string shell_word(std::string_view text);

[[nodiscard]] std::string declare_nodata_command(std::string_view path, std::string_view value);

// How the user can supply each fact about a map's place that is missing.
struct Remedies {
  std::string declare_crs;
  std::string declare_degrees;
  std::string declare_metres;
  std::string declare_cell_size;
  std::string (*reproject)(std::string_view proj_string) = nullptr;
};

[[nodiscard]] Remedies remedies_for_files();
[[nodiscard]] Remedies remedies_for_arrays();  // These are Python, not commands.

}  // namespace patchcensus
