// The files that make up an output, and whether the program may replace them.
//
// A GIS reads more than the file that was named: a shapefile's .dbf and .prj, but also an index, a
// database's log or a map's statistics that another program left there. Beside a new output, the
// old ones would hide its rows or corrupt it. So they all count as part of the output.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/result.h"

namespace patchcensus {

// Every name that an output at `path` takes, whether or not a file has it. The first is the one
// without which the layer or the map cannot be opened.
[[nodiscard]] std::vector<std::filesystem::path> names_of_output(const std::filesystem::path& path);

// Fails if the file `name`, which is one of those, is in the way of the output at `path`. An empty
// file never is, and with `overwrite` only a folder or a device.
[[nodiscard]] Result<> check_replaceable(const std::filesystem::path& name,
                                         const std::filesystem::path& path, bool overwrite);

// Fails if the file `input` is one of `outputs`, however each is spelt.
[[nodiscard]] Result<> check_not_replaced(const std::string& input,
                                          const std::vector<std::string>& outputs);

// Where QGIS looks for the style of a raster.
[[nodiscard]] std::filesystem::path style_beside(std::filesystem::path raster);

// In lower case, with its dot.
[[nodiscard]] std::string extension_of(const std::filesystem::path& path);

}  // namespace patchcensus
