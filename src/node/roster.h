// A local cluster's cluster.json: how to reach it, and which processes it is made of.
#pragma once

#include <sys/types.h>
#include <filesystem>
#include <functional>
#include <string>
#include <vector>

#include "base/result.h"

namespace patchcensus {

struct RosterNode {
  std::string name;
  std::string role;         // "control" or "worker", which is also its subcommand.
  std::vector<pid_t> pids;  // Our own program first. Empty if the node is known to be down.
  std::string dir;
  std::string waiting_for;
};

struct Roster {
  std::vector<std::string> servers;
  std::string token;
  std::string ca_file;  // Empty unless the servers use TLS.
  std::vector<RosterNode> nodes;

  // Where the cluster's folder was at the last `cluster up`. Empty if there are no nodes.
  [[nodiscard]] std::filesystem::path folder() const {
    return nodes.empty() ? ""
                         : std::filesystem::path(nodes.front().dir).parent_path().parent_path();
  }
};

[[nodiscard]] Result<Roster> read_roster(const std::filesystem::path& dir);

// One process at a time, beginning with an empty roster if there is none. Returns the new one.
[[nodiscard]] Result<Roster> change_roster(const std::filesystem::path& dir,
                                           const std::function<void(Roster&)>& change);

}  // namespace patchcensus
