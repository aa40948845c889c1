// patchcensus describe
#include "analyses/analysis.h"
#include "cli/command.h"
#include "cli/table.h"

namespace patchcensus {

void add_describe_command(CLI::App& app) {
  on_run(*app.add_subcommand("describe", "Print the kinds of job and their options, as JSON"),
         [] { return print_to_stdout(describe_analyses().dump(1) + '\n'); });
}

}  // namespace patchcensus
