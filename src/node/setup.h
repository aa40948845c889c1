// Writes the configurations of a cluster's nodes into one folder:
//
//     control-0.json ...   one for each control node
//     worker.json          for all workers; it gives no way into the ledger or the API
//     ca.pem               what clients need in order to trust the API, if it uses TLS
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "node/config.h"

namespace patchcensus {

// What the operator chooses, for a cluster on one machine or on many.
struct ClusterChoices {
  StoreSettings store;
  std::string worker_access_key;  // For S3. If empty, workers get the store's keys.
  std::string worker_secret_key;
  bool tls = false;
  std::vector<std::string> settings;  // Each is "name=value".
};

struct SetupRequest {
  std::filesystem::path out;
  std::vector<std::string> hosts;
  uint16_t first_port = 7420;  // A control node uses four in a row.
  std::string listen = "127.0.0.1";
  bool allow_plain_text = false;
  std::string node_dir = "/var/lib/patchcensus";
  std::string cluster_id;       // To give an existing cluster new credentials.
  std::filesystem::path renew;  // Or a control node's file of it, which also gives the settings.
  // With `renew`, the workers' file, or "none". If empty, the worker.json beside that file.
  std::filesystem::path worker_file;
  ClusterChoices choices;
};

struct NewCluster {
  Config common;  // What the nodes have in common.
  Config worker;
  std::filesystem::path former_worker_file;  // Empty if none was read.
  Result<> store_claimed;
};

// Refuses to replace another cluster's files, or to share its store.
[[nodiscard]] Result<NewCluster> set_up_cluster(const SetupRequest& request);

// With new credentials and no ports.
[[nodiscard]] Result<Config> new_cluster(const std::vector<std::string>& hosts,
                                         const ClusterChoices& choices);

// The workers' file, before any edit.
[[nodiscard]] Config workers_config(const Config& common);

// Each node's dir is a folder in `common.dir`.
[[nodiscard]] Result<> write_configs(const Config& common, const Config& worker,
                                     const std::filesystem::path& out);

// Of two stores, however their paths are spelt.
[[nodiscard]] bool is_same_location(const std::string& one, const std::string& other);

[[nodiscard]] std::vector<uint16_t*> ports_of(ControlAddress& address);

// By write_configs, for a new cluster.
[[nodiscard]] Result<> check_no_file_is_replaced(const Config& common,
                                                 const std::filesystem::path& out);

// With the workers' own keys, if they have any.
[[nodiscard]] StoreSettings workers_store(const Config& common);

}  // namespace patchcensus
