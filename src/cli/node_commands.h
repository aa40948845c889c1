// What the program has only on a system that can run a cluster's nodes.
#pragma once

#include "cli/command.h"

namespace patchcensus {

// Does not return if a node has started this process to run GDAL for it.
void serve_if_started_as_sandbox(int argc, char** argv);

void set_up_log_levels();

// cluster, control, ledger, store and worker.
void add_node_commands(CLI::App& app);

}  // namespace patchcensus
