#include "node/backup.h"

#include "control/garbage/kept_folders.h"
#include "ledger/comparison.h"
#include "ledger/damage_check.h"
#include "node/credentials.h"
#include "node/etcd_command.h"
#include "node/ledger_copy.h"
#include "node/membership.h"
#include "node/node_dir.h"
#include "store/cluster_store.h"
#include "store/files.h"

namespace patchcensus {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

Result<> explain_damage(const std::string& place, const Result<>& checked) {
  if (checked || checked.error().problem != Problem::damaged) return checked;
  return fail(Problem::damaged, "The ledger at {} is damaged: {}; use another copy of it.", place,
              checked.error().message);
}

// A member that a majority agrees with has applied every earlier write. The file is replaced only
// by a copy that has passed the check.
Result<> save_snapshot(const Config& config, const fs::path& file) {
  TRY(write_tls_files(config));
  const std::vector<EtcdGateway> members = ledger_members(config);
  const Comparison comparison = compare_members(members);
  const fs::path unchecked = file.string() + ".unchecked";
  Error error{Problem::unavailable,
              "The ledger has no quorum of members that agree; start the control nodes."};
  for (size_t member = 0; member < members.size(); ++member) {
    if (!comparison.is_in_majority(member)) continue;
    const auto saved = explain_damage(members[member].url(),
                                      save_checked_copy(config, members[member], unchecked));
    if (saved) {
      std::error_code cause;
      fs::rename(unchecked, file, cause);
      return cause ? file_error("replace", file, cause) : Result<>();
    }
    error = saved.error();
  }
  return fail(error);
}

Result<> unpack_snapshot(const Config& config, size_t node, const fs::path& file) {
  const fs::path data = ledger_dir(config);
  const fs::path unpacked = data.string() + ".restored";
  const fs::path replaced = data.string() + ".replaced";
  const std::string url = peer_url(config.control[node]);
  TRY(remove_folder(unpacked));
  TRY(run_etcdctl(
      config,
      {"snapshot", "restore", file, "--data-dir=" + unpacked.string(), "--name=" + config.name,
       "--initial-advertise-peer-urls=" + url, "--initial-cluster=" + config.name + "=" + url,
       "--initial-cluster-token=" + random_hex(8)},
      1h));
  TRY(explain_damage(file, check_member_files(unpacked)));
  std::error_code cause;
  if (fs::exists(data, cause)) {
    TRY(remove_folder(replaced));
    fs::rename(data, replaced, cause);
  }
  if (!cause) fs::rename(unpacked, data, cause);
  if (cause) return file_error("replace", data, cause);
  return sync_folder(config.dir);
}

Result<> restore(const Config& config, const std::optional<fs::path>& file) {
  TRY_ASSIGN(const size_t node, control_node_number(config));
  TRY_ASSIGN(const FileLock lock, claim_node_dir(config));
  for (const ControlAddress& address : config.control) {
    const std::string url = api_url(address, config.tls) + "/healthz";
    if (!http_call({.url = url, .tls = tls_files(config), .timeout = 2s})) continue;
    return fail(Problem::conflict, "{} still runs; stop every control node first.", address.name);
  }
  TRY_ASSIGN(const auto store, open_cluster_store(config.store, config.cluster_id));
  Witness witness(store, config.cluster_id, config.control.size());
  TRY(witness.refresh());
  TRY(keep_present_folders(*store));
  TRY(file ? unpack_snapshot(config, node, *file)
           : explain_damage(ledger_dir(config), check_member_files(ledger_dir(config))));
  return refound_ledger(config, node, witness);
}

}  // namespace

Result<> back_up_ledger(const Config& config, const fs::path& file) {
  TRY(control_node_number(config));
  // A folder of our own for the certificates, since the node's may be on another machine.
  Config visitor = config;
  visitor.dir = fs::temp_directory_path() / ("patchcensus-" + random_hex(8));
  TRY(make_private_folder(visitor.dir));
  const auto saved = save_snapshot(visitor, file);
  TRY(remove_folder(visitor.dir));
  TRY(saved);
  std::error_code cause;
  fs::permissions(file, fs::perms::owner_read | fs::perms::owner_write, cause);
  if (cause) return file_error("protect", file, cause);
  return {};
}

Result<> restore_ledger(const Config& config, const fs::path& file) {
  return restore(config, file);
}

Result<> restore_ledger_from_disk(const Config& config) {
  return restore(config, std::nullopt);
}

}  // namespace patchcensus
