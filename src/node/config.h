// The one file that a control node or a worker starts from. It is JSON with the names below, and
// holds its credentials itself, so copying it to a machine is all the set-up that machine needs.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "base/json.h"
#include "base/result.h"
#include "control/settings.h"
#include "ledger/space.h"
#include "store/store.h"

namespace patchcensus {

// Where a control node is reached. Its place in Config::control is its lane.
struct ControlAddress {
  std::string name;
  std::string host;
  uint16_t api_port = 0;
  uint16_t engine_port = 0;
  uint16_t ledger_port = 0;
  uint16_t ledger_peer_port = 0;

  bool operator==(const ControlAddress&) const = default;
};

// What an operator may tune, the same on every node. A member of this or of its base is a setting
// if config.cpp names it.
struct Settings : ControlSettings {
  uint32_t pools = 0;    // Zero lets their number follow the number of workers.
  uint32_t fan_in = 64;  // The most parts that one lead has.
  // `grain_side` gives even a small map many tasks, so that faults meet merges and later passes. No
  // gain in speed was measured, and real maps have packs enough, so it is off. Turn it on in tests.
  // See journal/medians.md and journal/fault-campaign.md.
  uint32_t grain_side = 0;    // Tasks are cut on multiples of this many cells; 0 for whole packs.
  uint32_t worker_cores = 0;  // Zero for all that the process may use.
  uint64_t cache_bytes = uint64_t{64} << 30;
  uint64_t memory_cache_bytes = 0;  // Zero for a third of what a worker's tasks may hold.
  // If all workers run on one machine, a folder that they share in place of caches of their own.
  // Each index is then built once, and not by each of a pool's four workers; the time saved was not
  // measured. Off because workers on different machines have no local folder in common. `cluster
  // up` turns it on. See journal/shards.md.
  std::string shared_cache;

  // Further places to import from, each with its own endpoint and keys.
  S3Sources s3_sources;

  uint64_t max_ledger_bytes = default_ledger_bytes;
  uint32_t ledger_heartbeat_ms = 25;
  uint32_t ledger_election_ms = 250;
  // Each is a path, or a name to look for in the wheel's files, on PATH and in /usr/sbin.
  std::string etcd_program = "etcd";
  std::string etcdctl_program = "etcdctl";
  std::string nats_program = "nats-server";
};

// Certificates and keys are PEM text.
struct Credentials {
  std::string engine_password;
  std::string ca;  // The cluster's own authority.

  // A worker has none of the rest, and so no way into the ledger.
  std::string certificate;
  std::string key;
  std::string first_admin_token;  // Entered in a new ledger, once.

  // If there are any, the workers' file has these in place of the store's keys.
  // They limit what a broken-into worker can do to the store, which is not a measured gain. Off
  // because only the operator can make a second key; give one for any S3 store that has policies.
  // No journal entry covers it; see SECURITY.md.
  std::string worker_access_key;
  std::string worker_secret_key;

  [[nodiscard]] bool are_a_control_nodes() const { return !key.empty(); }
};

struct Config {
  std::string cluster_id;
  std::string name;  // If the file gives none, the host's name.
  std::string dir;   // All that the node writes, apart from the store.
  std::vector<ControlAddress> control;
  std::string listen = "127.0.0.1";
  // Hides tokens and passwords from the network. Off because nodes listen on loopback by default,
  // and every client would need ca.pem. Turn it on whenever `listen` goes beyond loopback. Its cost
  // in time was not measured. See journal/operations.md.
  bool tls = false;  // For the API and the engine. The ledger always has it.
  // Spares clients the certificate; no gain in time was measured. Off because tokens and passwords
  // then cross the network readable. Turn it on only where the network itself is private and
  // encrypted. No journal entry covers it; see SECURITY.md.
  bool allow_plain_text = false;  // To listen beyond loopback without `tls`.
  StoreSettings store;
  Settings settings;
  Credentials credentials;
};

// What the command line puts in place of the file's values, so that workers can share one file.
struct ConfigOverrides {
  std::string name;
  std::string dir;
};

// Unknown names and values of the wrong type are Problem::bad_input. Relative paths in the file
// start from the file's folder.
[[nodiscard]] Result<Config> load_config(const std::filesystem::path& file,
                                         const ConfigOverrides& overrides = {});

// The same, with its paths and its name as they are in the file.
[[nodiscard]] Result<Config> config_as_written(const std::filesystem::path& file);

// Readable by its owner alone.
[[nodiscard]] Result<> save_config(const Config& config, const std::filesystem::path& file);

[[nodiscard]] bool have_same_values(const Settings& one, const Settings& other);

// Such as "/settings/cache_bytes".
[[nodiscard]] std::vector<std::string> places_that_differ(const Config& one, const Config& other);

// Applies each "name=value", where the value is JSON or else plain text. Some settings must agree
// with others, so only the outcome of all is judged.
[[nodiscard]] Result<> change_settings(Settings& settings,
                                       const std::vector<std::string>& assignments);

// Those of the settings, and for every other bucket the store's endpoint and keys.
[[nodiscard]] S3Sources s3_sources_of(const Config& config);

[[nodiscard]] bool is_loopback(const std::string& host);

// Problem::bad_input if tokens and passwords would cross a network unencrypted, unless that is
// allowed.
[[nodiscard]] Result<> check_listening(const Config& config);

[[nodiscard]] std::string url_of(std::string_view scheme, const std::string& host, uint16_t port);
[[nodiscard]] std::string api_url(const ControlAddress& address, bool tls);

}  // namespace patchcensus
