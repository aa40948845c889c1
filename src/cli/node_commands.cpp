#include "cli/node_commands.h"

#include <spdlog/cfg/env.h>

#include "raster/sandboxed/operations.h"
#include "sandbox/inside.h"

namespace patchcensus {

void serve_if_started_as_sandbox(int argc, char** argv) {
  if (is_started_as_sandbox(argc, argv)) serve_as_gdal_sandbox(argv);
}

void set_up_log_levels() {
  spdlog::cfg::load_env_levels();
}

void add_node_commands(CLI::App& app) {
  add_cluster_commands(app);
  add_control_commands(app);
  add_worker_command(app);
}

}  // namespace patchcensus
