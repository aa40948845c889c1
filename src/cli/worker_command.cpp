// patchcensus worker
#include "cli/command.h"
#include "node/worker_node.h"

namespace patchcensus {

void add_worker_command(CLI::App& app) {
  struct Options {
    std::string config_file;
    ConfigOverrides overrides;
  };
  const auto options = std::make_shared<Options>();
  auto& command = *app.add_subcommand("worker", "Run a worker, which uses every core");
  command.add_option("--config", options->config_file, "The workers' file from `cluster init`")
      ->required();
  command.add_option("--name", options->overrides.name,
                     "Unique; by default the host's. Number the workers to fill pools evenly");
  command.add_option("--dir", options->overrides.dir, "The worker's folder, if not the file's");
  on_run(command, [options]() -> Result<> {
    TRY_ASSIGN(const Config config, load_config(options->config_file, options->overrides));
    return run_worker_node(config);
  });
}

}  // namespace patchcensus
