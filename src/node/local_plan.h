// Decides a local cluster's configuration, for its first start or for a later one.
#pragma once

#include <filesystem>
#include <optional>
#include <set>

#include "node/ports.h"
#include "node/roster.h"
#include "node/setup.h"

namespace patchcensus {

// Only the workers, the settings and the way to a bucket can change on a later start. What is left
// out stays as it was.
struct LocalChoices {
  std::optional<uint32_t> workers;
  std::optional<uint32_t> control_nodes;
  ClusterChoices cluster;

  // The options for S3 that were typed, such as "--s3-region". Keys that are merely in the
  // environment may be for another bucket, and replace none.
  std::set<std::string> s3_options;
};

// Writes DIR/config and returns what the nodes have in common. Ports that have been taken since
// the last start are replaced.
// Requires: none of the cluster's nodes runs.
[[nodiscard]] Result<Config> configure_local_cluster(const std::filesystem::path& dir,
                                                     const LocalChoices& choices,
                                                     PortReservation& ports);

// Returns whether that has changed anything.
[[nodiscard]] Result<bool> apply_s3_options(Config& config, const LocalChoices& choices);

// A cluster has one worker with all the cores, unless it is given a number of workers. Those have
// one core each, unless the setting `worker_cores` says otherwise.
[[nodiscard]] bool changes_worker_cores(const Config& config, const LocalChoices& choices);

// Problem::bad_input if `choices` ask for what the cluster of `config` cannot become.
[[nodiscard]] Result<> check_choices(const Config& config, const LocalChoices& choices);

// With every node down.
[[nodiscard]] Roster plan_roster(const std::filesystem::path& dir, const Config& config,
                                 uint32_t workers);

// The configuration file of a control node by its name, or of "worker".
[[nodiscard]] std::filesystem::path config_file(const std::filesystem::path& dir,
                                                const std::string& name);

}  // namespace patchcensus
