#include "node/setup.h"

#include <algorithm>
#include <map>
#include <tuple>

#include "node/credentials.h"
#include "node/node_dir.h"
#include "node/store_watch.h"
#include "store/files.h"
#include "store/s3/endpoint.h"
#include "store/s3_store.h"

namespace patchcensus {

namespace fs = std::filesystem;

namespace {

Result<> check(const SetupRequest& request) {
  std::error_code ignored;
  if (fs::exists(request.out / "control-0.json", ignored)) {
    return fail(Problem::bad_input, "{} holds a cluster's credentials already; use another folder.",
                request.out.string());
  }
  if (is_loopback(request.listen) && !std::ranges::all_of(request.hosts, is_loopback)) {
    return fail(Problem::bad_input,
                "Control nodes listen on loopback unless told otherwise, where other machines "
                "cannot reach them; add --listen 0.0.0.0 --tls.");
  }
  return {};
}

// An operator may have edited these since the first `init`. With a shorter expiry than hers, or the
// store's former path, the renewed cluster would lose data.
// The options of the first `init` may be out of date, since the manual has operators edit the
// files.
Result<> check_same_way_to_bucket(const StoreSettings& given, const StoreSettings& in_use,
                                  const fs::path& file) {
  const auto flag = [](bool is_set) { return std::string(is_set ? "true" : "false"); };
  const std::array<std::string, 3> settings[] = {
      {"endpoint", given.endpoint, in_use.endpoint},
      {"region", given.region, in_use.region},
      {"ca-file", given.ca_file, in_use.ca_file},
      {"profile", given.profile, in_use.profile},
      {"find-keys", flag(given.looks_for_keys()), flag(in_use.looks_for_keys())},
      {"virtual-hosts", flag(given.virtual_hosts), flag(in_use.virtual_hosts)}};
  for (const auto& [name, wanted, used] : settings) {
    if (wanted == used) continue;
    return fail(
        Problem::bad_input,
        "--s3-{0} is now \"{1}\", but {2} has \"{3}\"; make the option agree. To change it, "
        "edit the new files.",
        name, wanted, file.string(), used);
  }
  return {};
}

Result<> carry_over(const SetupRequest& request, Config& common) {
  TRY_ASSIGN(const Config in_use, load_config(request.renew));
  if (!is_same_location(common.store.location, in_use.store.location)) {
    return fail(Problem::bad_input, "{} has the store {}; give that as --store.",
                request.renew.string(), in_use.store.location);
  }
  common.cluster_id = in_use.cluster_id;
  // A relative path starts from wherever each node has its file, and not from this copy of it.
  TRY_ASSIGN(const Config written, config_as_written(request.renew));
  if (is_s3(common.store)) {
    StoreSettings& store = common.store;
    // No option says these.
    store.requester_pays = written.store.requester_pays;
    if (store.access_key.empty() && written.store.access_key.empty())
      store.find_keys = written.store.find_keys;
    if (store.ca_file == in_use.store.ca_file) store.ca_file = written.store.ca_file;
    TRY(check_same_way_to_bucket(store, written.store, request.renew));
  }
  if (request.choices.worker_secret_key.empty()) {
    common.credentials.worker_access_key = written.credentials.worker_access_key;
    common.credentials.worker_secret_key = written.credentials.worker_secret_key;
  }
  common.settings = written.settings;
  Settings changed = written.settings;
  TRY(change_settings(changed, request.choices.settings));
  if (have_same_values(changed, written.settings)) return {};
  return fail(Problem::bad_input,
              "A --set would change a setting of {}. Leave it out to keep that; to change it, edit "
              "the new files.",
              request.renew.string());
}

// Empty if the operator has said that there is none.
Result<fs::path> former_worker_file(const SetupRequest& request, const std::string& cluster_id) {
  if (request.renew.empty() || request.worker_file == "none") return fs::path();
  const fs::path file = request.worker_file.empty() ? request.renew.parent_path() / "worker.json"
                                                    : request.worker_file;
  if (std::error_code ignored; fs::exists(file, ignored)) {
    TRY_ASSIGN(const Config found, config_as_written(file));
    if (found.cluster_id == cluster_id && !found.credentials.are_a_control_nodes()) return file;
  }
  return fail(Problem::bad_input,
              "The file of this cluster's workers is not at {}. To keep its edits, give the one "
              "that they use now as --worker-file FILE; if it has none, give --worker-file none.",
              file.string());
}

auto keys_of(auto& store) {
  return std::tie(store.access_key, store.secret_key);
}

// Workers may have other disks, keys and ways to the store than control nodes. So they keep all
// that they use, but for the credentials, and for keys and addresses that the options change.
Result<> carry_over_to_workers(const SetupRequest& request, const fs::path& file, Config& worker) {
  TRY_ASSIGN(const Config control, config_as_written(request.renew));
  TRY_ASSIGN(Config former, config_as_written(file));
  const StoreSettings unedited = workers_store(control);
  const std::string& given_key = request.choices.worker_secret_key;
  const bool has_new_keys = !given_key.empty() && given_key != unedited.secret_key;
  if (has_new_keys || keys_of(former.store) == keys_of(unedited))
    keys_of(former.store) = keys_of(worker.store);
  worker.store = former.store;
  worker.name = former.name;
  worker.dir = former.dir;
  const size_t nodes =
      std::min({worker.control.size(), control.control.size(), former.control.size()});
  for (size_t node = 0; node < nodes; ++node) {
    if (worker.control[node] == control.control[node]) worker.control[node] = former.control[node];
  }
  // Only control nodes act on the other settings.
  const auto of_workers = [](Settings& all) {
    return std::tie(all.pools, all.worker_cores, all.cache_bytes, all.memory_cache_bytes,
                    all.shared_cache, all.memory, all.s3_sources);
  };
  of_workers(worker.settings) = of_workers(former.settings);
  return {};
}

}  // namespace

bool is_same_location(const std::string& one, const std::string& other) {
  const auto in_full = [](const fs::path& path) {
    return fs::absolute(path / "").lexically_normal();
  };
  std::error_code ignored;
  return in_full(one) == in_full(other) || fs::equivalent(one, other, ignored);
}

Result<NewCluster> set_up_cluster(const SetupRequest& request) {
  TRY(check(request));
  TRY_ASSIGN(Config common, new_cluster(request.hosts, request.choices));
  TRY(check_no_file_is_replaced(common, request.out));
  common.listen = request.listen;
  common.allow_plain_text = request.allow_plain_text;
  TRY(check_listening(common));
  common.dir = fs::absolute(request.node_dir);
  std::map<std::string, uint16_t> ports_used;  // Control nodes may share a host.
  for (ControlAddress& address : common.control) {
    for (uint16_t* port : ports_of(address))
      *port = request.first_port + ports_used[address.host]++;
  }
  if (!request.cluster_id.empty()) common.cluster_id = request.cluster_id;
  if (!request.renew.empty()) TRY(carry_over(request, common));
  Config worker = workers_config(common);
  TRY_ASSIGN(const fs::path worker_file, former_worker_file(request, common.cluster_id));
  if (!worker_file.empty()) TRY(carry_over_to_workers(request, worker_file, worker));
  const bool is_new = request.cluster_id.empty() && request.renew.empty();
  // This machine need not see the store. The operator is then told to claim it from one that does.
  const Result<> claimed = is_new ? claim_store_of(common) : Result<>();
  if (!claimed && claimed.error().problem == Problem::conflict) return fail(claimed.error());
  if (!claimed && says_endpoint_names_bucket(claimed.error())) {
    return fail(Error{Problem::bad_input, claimed.error().message});
  }
  const Result<> written = write_configs(common, worker, request.out);
  if (!written && is_new) withdraw_claim_of(common);
  TRY(written);
  return NewCluster{common, worker, worker_file, claimed};
}

Result<Config> new_cluster(const std::vector<std::string>& hosts, const ClusterChoices& choices) {
  if (hosts.size() % 2 == 0 || hosts.size() > 7) {
    return fail(Problem::bad_input, "Use 3 or 5 control nodes, or 1 where no fault need be borne.");
  }
  if (choices.worker_access_key.empty() != choices.worker_secret_key.empty()) {
    return fail(Problem::bad_input,
                "Give the workers both an access key and a secret key, or neither.");
  }
  Config common{.cluster_id = random_hex(8), .tls = choices.tls, .store = choices.store};
  StoreSettings& store = common.store;
  if (!store.location.empty() && !is_s3(store)) store.location = fs::absolute(store.location);
  if (!store.ca_file.empty()) store.ca_file = fs::absolute(store.ca_file);
  if (is_s3(store)) TRY(check_s3_settings(store));
  store.find_keys |= is_s3(store) && store.access_key.empty();
  TRY(change_settings(common.settings, choices.settings));
  for (const std::string& host : hosts) {
    common.control.push_back({fmt::format("control-{}", common.control.size()), host});
  }
  TRY_ASSIGN(common.credentials, make_credentials(hosts));
  if (is_s3(store) || !store.endpoint.empty()) {
    common.credentials.worker_access_key = choices.worker_access_key;
    common.credentials.worker_secret_key = choices.worker_secret_key;
  } else {
    // No node could use them. They may be the operator's own, from her environment.
    store.access_key = store.secret_key = "";
  }
  return common;
}

Result<> check_no_file_is_replaced(const Config& common, const fs::path& out) {
  std::vector<std::string> names{"ca.pem", "worker.json"};
  for (const ControlAddress& address : common.control) names.push_back(address.name + ".json");
  for (const std::string& name : names) {
    if (std::error_code ignored; !fs::exists(fs::symlink_status(out / name, ignored))) continue;
    return fail(Problem::bad_input,
                "A new cluster would replace {}; remove it, or use another folder.",
                (out / name).string());
  }
  return {};
}

StoreSettings workers_store(const Config& common) {
  StoreSettings store = common.store;
  if (!common.credentials.worker_access_key.empty()) {
    store.access_key = common.credentials.worker_access_key;
    store.secret_key = common.credentials.worker_secret_key;
  }
  return store;
}

Config workers_config(const Config& common) {
  Config worker = common;
  worker.name = "";
  worker.dir = fs::path(common.dir) / "worker";
  worker.credentials = {common.credentials.engine_password, common.credentials.ca};
  worker.store = workers_store(common);
  return worker;
}

Result<> write_configs(const Config& common, const Config& worker, const fs::path& out) {
  TRY(make_private_folder(out));
  TRY(write_file(out / "ca.pem", common.credentials.ca));
  TRY(save_config(worker, out / "worker.json"));

  // control-0.json comes last, as the sign that the folder is complete.
  for (auto address = common.control.rbegin(); address != common.control.rend(); ++address) {
    Config control = common;
    control.name = address->name;
    control.dir = fs::path(common.dir) / address->name;
    TRY(save_config(control, out / (address->name + ".json")));
  }
  return {};
}

std::vector<uint16_t*> ports_of(ControlAddress& address) {
  return {&address.api_port, &address.engine_port, &address.ledger_port, &address.ledger_peer_port};
}

}  // namespace patchcensus
