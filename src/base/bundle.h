// The files that came with the program. The wheel installs PREFIX/bin/patchcensus, and puts GDAL,
// PROJ's data, etcd and NATS in PREFIX/lib/patchcensus. Other installations use the system's.
#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace patchcensus {

// The full path of the file or folder, if this installation has its own copy.
[[nodiscard]] std::optional<std::string> bundled(std::string_view name);

// Where the program was at the first call of any of these. pip moves a running program away to
// upgrade it.
[[nodiscard]] const std::string& installed_program();

// Where those files are looked for. A sandbox sets it to its node's.
[[nodiscard]] std::string& bundle_folder();

}  // namespace patchcensus
