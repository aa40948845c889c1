// What `import --name` and `synth --name` do. Each returns once the name is visible.
#pragma once

#include <string>

#include "cli/remote.h"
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

// The same in steps, so that the workers can have several maps to make while nobody waits.
[[nodiscard]] Result<Json> submit_to_workers(ApiClient& client, const Json& source,
                                             const MapTarget& target);
[[nodiscard]] Result<> see_through(ApiClient& client, const Json& submitted,
                                   const MapTarget& target);

// The cluster checks the name again. Refusing here spares long work that is bound to fail.
[[nodiscard]] Result<SeenName> name_to_take(ApiClient& client, const MapTarget& target);

// Maps that other imports read. They are purged when this ends, but pending jobs keep them.
class PassingMaps {
 public:
  explicit PassingMaps(ApiClient& client) : client_(client) {}
  PassingMaps(const PassingMaps&) = delete;
  ~PassingMaps();

  [[nodiscard]] MapTarget new_target();

 private:
  ApiClient& client_;
  std::vector<std::string> names_;
};

// This machine reads the map, and sends it packed.
[[nodiscard]] Result<> import_by_upload(ApiClient& client, const CellSource& source,
                                        const MapTarget& target, int threads);

}  // namespace patchcensus
