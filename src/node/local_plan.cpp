#include "node/local_plan.h"

#include <algorithm>

#include "ledger/damage_check.h"
#include "ledger/raft_log.h"
#include "node/etcd_command.h"
#include "node/founding.h"
#include "node/local_processes.h"
#include "node/membership.h"
#include "node/node_dir.h"
#include "node/store_watch.h"

namespace patchcensus {

namespace fs = std::filesystem;

namespace {

// These paths are relative to DIR/config, so that DIR can be moved.
constexpr const char* own_store = "../store";
constexpr const char* own_cache = "../cache";
constexpr const char* own_nodes = "../nodes";

// DIR/store, however it is spelt. That may still be a link to elsewhere.
bool names_own_store(const fs::path& dir, const StoreSettings& store) {
  if (is_s3(store)) return false;
  const fs::path location = (fs::path(store.location) / "").lexically_normal().parent_path();
  std::error_code ignored;
  return location.filename() == "store" && fs::equivalent(location.parent_path(), dir, ignored);
}

// A move leaves no files behind, or a link. A copy leaves a cluster that could start again.
bool shares_store_with(const fs::path& former_dir, const fs::path& dir, const Config& config) {
  std::error_code ignored;
  const auto former = load_config(config_file(former_dir, "control-0"));
  if (!former || former->cluster_id != config.cluster_id ||
      fs::equivalent(former_dir, dir, ignored))
    return false;
  const StoreSettings& store = config.store;
  if (!is_s3(store)) return fs::equivalent(store.location, former->store.location, ignored);
  return store.endpoint == former->store.endpoint &&
         is_same_location(store.location, former->store.location);
}

Result<Config> first_config(const fs::path& dir, const LocalChoices& choices) {
  const std::vector<std::string> hosts(choices.control_nodes.value_or(3), "127.0.0.1");
  TRY_ASSIGN(Config config, new_cluster(hosts, choices.cluster));
  if (config.store.location.empty()) config.store.location = dir / "store";
  TRY(check_no_file_is_replaced(config, dir / "config"));
  if (!is_s3(config.store)) TRY(make_private_folder(config.store.location));
  return config;
}

// Members can change their addresses only through a quorum, which needs the old ones to form. So
// the ledger begins again from a sound disk that has all of it, and the others rejoin.
Result<> move_ledger(const fs::path& dir, const Config& common, bool is_copy) {
  TRY_ASSIGN(const auto store, open_cluster_store(common.store, common.cluster_id));
  Witness witness(store, common.cluster_id, common.control.size());
  TRY(witness.refresh());
  std::optional<Config> best;
  LogPosition best_end;
  for (const ControlAddress& address : common.control) {
    TRY_ASSIGN(const Config config, load_config(config_file(dir, address.name)));
    TRY(finish_founding(config, witness));
    const LogPosition end = end_of_raft_log(ledger_dir(config));
    if (end > best_end && generation_of(end) == witness.generation() &&
        check_member_files(ledger_dir(config), config.cluster_id)) {
      best = config;
      best_end = end;
    }
  }
  if (!best || best_end < highest(witness.marks())) {
    if (!is_copy && highest(witness.marks()) == LogPosition{}) return {};  // It has never run.
    // With new ports in their files, the members would not find each other once the disks are back.
    if (!is_copy) {
      return fail(Problem::conflict,
                  "A port of the ledger has been taken, and no disk here holds all that was "
                  "acknowledged; bring the disks back, free the port, or restore a backup.");
    }
    // Their members would call those of the original.
    return fail(Problem::conflict,
                "This is a copy of a running cluster, and no disk in it is whole; copy the folder "
                "again while that cluster is down.");
  }
  TRY_ASSIGN(const size_t node, control_node_number(*best));
  return refound_from_disk(*best, node, witness);
}

// The files may hold the only copy of the options that work.
Result<> try_s3_options(const Config& config) {
  const auto reads_identity = [&](const StoreSettings& settings) -> Result<> {
    TRY_ASSIGN(const auto store, open_cluster_store(settings, config.cluster_id));
    const Result<> read = store->check();
    if (read) return {};
    return fail(read.error().problem, "The cluster keeps its former options for S3. {}",
                read.error().message);
  };
  TRY(reads_identity(config.store));
  return reads_identity(workers_store(config));
}

bool has_a_taken_port(Config config) {
  return std::ranges::any_of(config.control, [](ControlAddress& address) {
    return std::ranges::any_of(ports_of(address), [&](const uint16_t* port) {
      return is_listened_on(address.host, *port);
    });
  });
}

}  // namespace

Result<Config> configure_local_cluster(const fs::path& dir, const LocalChoices& choices,
                                       PortReservation& ports) {
  std::error_code ignored;
  const fs::path first = config_file(dir, "control-0");
  const bool resuming = fs::exists(first, ignored);
  TRY_ASSIGN(Config common, resuming ? load_config(first) : first_config(dir, choices));
  // With the store on this very disk, a cache for each worker would only repeat the others.
  if (!is_s3(common.store) && !resuming) {
    common.settings.shared_cache = own_cache;
    common.settings.cache_bytes = fs::space(dir, ignored).available / 2;
  }
  // Loading has made the path absolute, which would tie DIR to where it is now.
  if (common.settings.shared_cache == dir / "cache") common.settings.shared_cache = own_cache;
  if (changes_worker_cores(common, choices)) common.settings.worker_cores = 1;
  TRY(change_settings(common.settings, choices.cluster.settings));
  if (resuming) {
    TRY_ASSIGN(const bool changes_s3, apply_s3_options(common, choices));
    if (changes_s3) TRY(try_s3_options(common));
  }
  // DIR may be a copy of a running cluster's folder. It must not take that cluster's store.
  if (resuming) TRY(write_tls_files(common));
  const fs::path former_dir = read_roster(dir).value_or(Roster{}).folder();
  const bool was_elsewhere = resuming && !former_dir.empty() && former_dir != dir;
  // A cluster that is paused does not answer, and one in another container cannot be seen either.
  // It still holds its ports.
  const bool may_be_copy = was_elsewhere && has_a_taken_port(common);
  const bool is_copy = (may_be_copy && !running_nodes(former_dir / "nodes").empty()) ||
                       (resuming && (member_runs(common, 0) || other_running_member(common, 0)));
  if (is_copy && (!names_own_store(dir, common.store) || fs::is_symlink(dir / "store", ignored))) {
    return fail(
        Problem::conflict,
        "This cluster is running from another folder, on the store {}; stop it there first.",
        common.store.location);
  }
  if (was_elsewhere && shares_store_with(former_dir, dir, common)) {
    return fail(Problem::conflict,
                "This folder is a copy of {0}, and both have the store {1}. To move the cluster, "
                "rename or remove {0}. To keep both, copy the store too, and change its location "
                "in {2}.",
                former_dir.string(), common.store.location, first.string());
  }
  bool peers_moved = false;
  for (ControlAddress& address : common.control) {
    const uint16_t peer_port = address.ledger_peer_port;
    for (uint16_t* port : ports_of(address)) {
      // Not even those of a node that is down there, or that cluster's clients would reach us.
      if (is_copy || may_be_copy) *port = 0;
      TRY(ports.keep_or_replace(*port));
    }
    peers_moved |= address.ledger_peer_port != peer_port;
  }
  TRY(resuming ? check_store_of(common) : claim_store_of(common));
  if (resuming && peers_moved) TRY(move_ledger(dir, common, is_copy || may_be_copy));
  const Config claimant = common;
  common.dir = own_nodes;
  if (names_own_store(dir, common.store)) common.store.location = own_store;
  const Result<> written = write_configs(common, workers_config(common), first.parent_path());
  if (!written && !resuming) withdraw_claim_of(claimant);
  TRY(written);
  return common;
}

Result<bool> apply_s3_options(Config& config, const LocalChoices& choices) {
  const ClusterChoices& given = choices.cluster;
  bool has_changed = false;
  const auto was_typed = [&](const std::string& option) {
    return choices.s3_options.contains("--s3-" + option);
  };
  const auto take = [&](auto& field, const auto& value) {
    has_changed |= std::exchange(field, value) != value;
  };
  StoreSettings& store = config.store;
  if (was_typed("endpoint")) take(store.endpoint, given.store.endpoint);
  if (was_typed("region")) take(store.region, given.store.region);
  if (was_typed("ca-file"))
    take(store.ca_file,
         given.store.ca_file.empty() ? "" : fs::absolute(given.store.ca_file).string());
  if (was_typed("virtual-hosts")) take(store.virtual_hosts, given.store.virtual_hosts);
  // The secret of a typed key may come from the environment.
  if (was_typed("access-key") || was_typed("secret-key") || was_typed("find-keys") ||
      was_typed("profile")) {
    take(store.find_keys, given.store.find_keys);
    take(store.profile, given.store.profile);
    take(store.access_key, given.store.access_key);
    take(store.secret_key, given.store.secret_key);
  }
  Credentials& workers = config.credentials;
  if (was_typed("worker-access-key") || was_typed("worker-secret-key")) {
    take(workers.worker_access_key, given.worker_access_key);
    take(workers.worker_secret_key, given.worker_secret_key);
  }
  if (has_changed && (store.access_key.empty() != store.secret_key.empty() ||
                      workers.worker_access_key.empty() != workers.worker_secret_key.empty())) {
    return fail(Problem::bad_input, "Give an access key for S3 together with its secret key.");
  }
  return has_changed;
}

bool changes_worker_cores(const Config& config, const LocalChoices& choices) {
  return choices.workers > 0 && config.settings.worker_cores == 0;
}

Result<> check_choices(const Config& config, const LocalChoices& choices) {
  const StoreSettings& store = choices.cluster.store;
  const bool same_store =
      store.location.empty() || is_same_location(store.location, config.store.location);
  if (same_store && (config.tls || !choices.cluster.tls) &&
      choices.control_nodes.value_or(config.control.size()) == config.control.size()) {
    return {};
  }
  return fail(Problem::bad_input,
              "A cluster keeps its store, its use of TLS and its number of control nodes; leave "
              "those options out, or use a new --dir.");
}

Roster plan_roster(const fs::path& dir, const Config& config, uint32_t workers) {
  Roster roster{.token = config.credentials.first_admin_token,
                .ca_file = config.tls ? dir / "config" / "ca.pem" : ""};
  const auto add = [&](const std::string& name, const char* role) {
    roster.nodes.push_back({.name = name, .role = role, .dir = dir / "nodes" / name});
  };
  for (const ControlAddress& address : config.control) {
    roster.servers.push_back(api_url(address, config.tls));
    add(address.name, "control");
  }
  for (uint32_t worker = 0; worker < workers; ++worker) {
    add(fmt::format("worker-{}", worker), "worker");
  }
  return roster;
}

fs::path config_file(const fs::path& dir, const std::string& name) {
  return dir / "config" / (name + ".json");
}

}  // namespace patchcensus
