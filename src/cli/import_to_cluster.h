// What `import --name` and `synth --name` do. Each returns once the name is visible.
#pragma once

#include <string>

#include "api/client.h"
#include "grid/source.h"

namespace patchcensus {

struct MapTarget {
  std::string name;
  bool overwrite = false;
  std::string from;          // If set, an upload holds corrections of that map,
  std::string from_version;  // which were checked against this version of it.
};

// The workers make or read the map. `source` holds "synth" or "url", as POST /v1/maps takes them.
[[nodiscard]] Result<> import_by_workers(const Json& source, const MapTarget& target);

// This machine reads the map, and sends it packed.
[[nodiscard]] Result<> import_by_upload(ApiClient& client, const CellSource& source,
                                        const MapTarget& target, int threads);

}  // namespace patchcensus
