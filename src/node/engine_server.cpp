#include "node/engine_server.h"

#include <spdlog/spdlog.h>

#include "engine/server_config.h"
#include "node/node_dir.h"
#include "node/process.h"
#include "store/files.h"

namespace patchcensus {
namespace {

using namespace std::chrono_literals;

Result<Child> start_server(const Config& config, size_t node) {
  const std::filesystem::path folder = std::filesystem::path(config.dir) / "engine";
  const TlsFiles tls = tls_files(config);
  const std::string text = nats_server_config(
      {.name = config.name,
       .lane = node,
       .host = config.listen,
       .port = config.control[node].engine_port,
       .control_password = engine_settings(config).password,
       .worker_password = config.credentials.engine_password,
       .tls = config.tls ? TlsFiles{"", tls.cert_file, tls.key_file} : TlsFiles{}});
  const std::string file = folder / "server.conf";
  TRY(make_private_folder(folder));
  TRY(write_tls_files(config));
  if (read_file(file) != text) TRY(write_file(file, text, 0600));
  return Child::start({{config.settings.nats_program, "--config", file}});
}

}  // namespace

void supervise_engine_server(const std::stop_token& stop, const Config& config, size_t node,
                             NodeState& state) {
  while (!stop.stop_requested()) {
    auto server = start_server(config, node);
    if (server) {
      state.set_engine_pid(server->pid());
      while (!server->ends_within(50ms)) {
        if (stop.stop_requested()) return;
      }
      state.set_engine_pid(0);
    }
    spdlog::warn("{}",
                 server ? "The NATS server ended; starting it again." : server.error().message);
    // What ended by itself, over a port in use for instance, is likely to do so again.
    if (!server || !server->was_killed()) rest(stop, 250ms);
  }
}

}  // namespace patchcensus
