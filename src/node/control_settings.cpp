#include "node/control_settings.h"

#include <algorithm>

namespace patchcensus {

ControlSettings control_settings(const Config& config) {
  ControlSettings settings = static_cast<const ControlSettings&>(config.settings);
  settings.node_name = config.name;
  settings.cluster_id = config.cluster_id;
  settings.control_nodes = static_cast<uint32_t>(config.control.size());
  settings.first_admin_token = config.credentials.first_admin_token;
  settings.min_workers = std::max(1U, settings.min_workers);
  for (const StoreSettings& source : config.settings.s3_sources) {
    settings.import_url_prefixes.push_back(source.location);
  }
  return settings;
}

HttpSettings api_settings(const Config& config, size_t node) {
  return {.host = config.listen,
          .port = config.control[node].api_port,
          .certificate = config.tls ? config.credentials.certificate : "",
          .key = config.tls ? config.credentials.key : ""};
}

}  // namespace patchcensus
