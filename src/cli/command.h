// How a subcommand joins the program. Each declares its options, and says what to do with them.
#pragma once

#include <functional>

#include "base/result.h"
#include "cli/cli11.h"

namespace patchcensus {

// Runs `action` if `command` is the one chosen. main() prints an error and picks the exit status.
inline void on_run(CLI::App& command, std::function<Result<>()> action) {
  command.callback([action = std::move(action)] {
    if (auto outcome = action(); !outcome) throw std::move(outcome.error());  // NOLINT
  });
}

// On this machine, a map that cannot be read or an output that cannot be written is the user's to
// mend, whatever a cluster would make of the same error.
template <class T>
[[nodiscard]] Result<T> as_bad_input(Result<T> outcome) {
  if (!outcome) outcome.error().problem = Problem::bad_input;
  return outcome;
}

void add_run_commands(CLI::App& app);  // run and verify
void add_open_command(CLI::App& app);
void add_import_command(CLI::App& app);
void add_synth_command(CLI::App& app);
void add_metrics_command(CLI::App& app);
void add_legend_command(CLI::App& app);
void add_shapes_command(CLI::App& app);
void add_columns_command(CLI::App& app);
void add_describe_command(CLI::App& app);
void add_worker_command(CLI::App& app);
void add_job_commands(CLI::App& app);       // query, submit, status, result, cancel and jobs
void add_download_commands(CLI::App& app);  // download, patches and labels
void add_index_command(CLI::App& app);
void add_maps_command(CLI::App& app);
void add_regions_command(CLI::App& app);
void add_trash_command(CLI::App& app);
void add_tokens_command(CLI::App& app);
void add_usage_command(CLI::App& app);
void add_completion_command(CLI::App& app);
void add_cluster_commands(CLI::App& app);
void add_control_commands(CLI::App& app);  // control, ledger and store

}  // namespace patchcensus
