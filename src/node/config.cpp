#include "node/config.h"

#include <unistd.h>
#include <algorithm>
#include <array>
#include <climits>

#include "base/parse_json.h"
#include "base/repeated_keys.h"
#include "base/text.h"
#include "net/url.h"
#include "node/json_members.h"
#include "store/files.h"
#include "store/s3/endpoint.h"

namespace patchcensus {

JSON_MEMBERS(ControlAddress, name, host, api_port, engine_port, ledger_port, ledger_peer_port)
JSON_MEMBERS(StoreSettings, location, endpoint, region, access_key, secret_key, ca_file, profile,
             find_keys, virtual_hosts, requester_pays)

namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

// Calls `visit` with each setting's name and member. A time also comes with its unit.
void for_each_setting(auto& settings, const auto& visit) {
#define SETTING(member) visit(#member, settings.member);
  NLOHMANN_JSON_EXPAND(NLOHMANN_JSON_PASTE(
      SETTING, pools, fan_in, grain_side, worker_cores, cache_bytes, shared_cache,
      request_memory_bytes, import_url_prefixes, max_pending_jobs, max_pending_jobs_per_user,
      max_upload_bytes, max_upload_bytes_per_user, max_map_bytes_per_user, max_trash_bytes_per_user,
      max_result_bytes_per_user, max_ledger_bytes, max_ledger_percent_per_user, min_workers,
      census_slots, small_census_slots, ledger_heartbeat_ms, ledger_election_ms, etcd_program,
      etcdctl_program, nats_program, import_uploaded_geotiffs, basemap_url, basemap_attribution))
#undef SETTING
  visit("memory_cache_bytes", settings.memory_cache_bytes);
  visit("cors_origins", settings.cors_origins);
  visit("store_check_objects", settings.store_check_objects);
  visit("index_min_cells", settings.index_min_cells);
  visit("index_pause_seconds", settings.index_pause, seconds(1));
  visit("recheck_percent", settings.recheck_percent);
  visit("s3_sources", settings.s3_sources);
  visit("task_memory_bytes", settings.memory.task_bytes);
  visit("job_stall_seconds", settings.stall_limit, seconds(1));
  visit("max_queue_seconds", settings.max_queue_time, seconds(1));
  visit("query_wait_for_workers_seconds", settings.query_wait_for_workers, seconds(1));
  visit("take_over_after_ms", settings.take_over_after, milliseconds(1));
  visit("result_expiry_seconds", settings.result_expiry, seconds(1));
  visit("job_expiry_seconds", settings.job_expiry, seconds(1));
  visit("trash_expiry_seconds", settings.trash_expiry, seconds(1));
  visit("collect_every_seconds", settings.collect_every, seconds(1));
}

struct SettingWriter {
  Json& json;
  void operator()(const char* name, const auto& value) const { json[name] = value; }
  void operator()(const char* name, Duration time, Duration unit) const {
    json[name] = time / unit;
  }
};

struct SettingReader {
  const Json& json;
  void operator()(const char* name, auto& value) const { value = json.value(name, value); }

  // The bound keeps sums of times from overflowing. read_strictly refuses what exceeds it.
  void operator()(const char* name, Duration& time, Duration unit) const {
    constexpr Duration longest = std::chrono::years(1'000);
    time = unit * std::clamp<int64_t>(json.value(name, time / unit), 0, longest / unit);
  }
};

}  // namespace

void to_json(Json& json, const Settings& settings) {
  for_each_setting(settings, SettingWriter{json});
}

void from_json(const Json& json, Settings& settings) {
  for_each_setting(settings, SettingReader{json});
}

JSON_MEMBERS(Credentials, engine_password, ca, certificate, key, first_admin_token,
             worker_access_key, worker_secret_key)
JSON_MEMBERS(Config, cluster_id, name, dir, control, listen, tls, allow_plain_text, store, settings,
             credentials)

namespace {

namespace fs = std::filesystem;

// Such as " at /settings/fan_in". Empty if the value lies in a list that is empty by default.
std::string place_of_wrong_kind(const Json& json, const Json& usual) {
  const Json leaves = usual.flatten();
  for (const auto& [path, leaf] : leaves.items()) {
    const Json::json_pointer place(path);
    if (!json.contains(place) || usual.at(place).is_null()) continue;
    if (std::string_view(json.at(place).type_name()) != usual.at(place).type_name())
      return " at " + path;
  }
  return "";
}

// A misspelt name, or a number out of range, does not survive being read and written again.
template <class T>
Result<T> read_strictly(const Json& json, const std::string& source) {
  try {
    T value = json.get<T>();
    for (const Json& change : Json::diff(json, value)) {
      if (change["op"] == "add") continue;
      return fail(Problem::bad_input, "{} has an unknown name or a wrong value at {}; correct it.",
                  source, change["path"].get<std::string>());
    }
    return value;
  } catch (const Json::exception& error) {
    return fail(Problem::bad_input, "{} has a value of the wrong kind{} ({}); correct it.", source,
                place_of_wrong_kind(json, T{}), error.what());
  }
}

Result<> check(const Settings& settings) {
  if (settings.fan_in < 2) return fail(Problem::bad_input, "Set fan_in to 2 or more.");
  if (settings.max_ledger_bytes < 1 << 20 || settings.max_ledger_bytes > uint64_t{1} << 40) {
    return fail(Problem::bad_input, "Set max_ledger_bytes to between 1 MiB and 1 TiB.");
  }
  if (settings.max_ledger_percent_per_user == 0 || settings.max_ledger_percent_per_user > 100) {
    return fail(Problem::bad_input, "Set max_ledger_percent_per_user to between 1 and 100.");
  }
  for (const StoreSettings& source : settings.s3_sources) TRY(check_s3_settings(source));
  const std::string& tiles = settings.basemap_url;
  if (!tiles.empty() && (origin_of(tiles).empty() || tiles.find("{z}") == tiles.npos)) {
    return fail(Problem::bad_input,
                "Set basemap_url to a URL like https://tiles.example.org/{{z}}/{{x}}/{{y}}.png.");
  }
  for (const std::string& origin : settings.cors_origins) {
    if (!origin.empty() && origin_of(in_lower_case(origin) + '/') == origin) continue;
    return fail(
        Problem::bad_input,
        R"(Set cors_origins to a list like ["https://maps.example.org"], in lower case and with no path.)");
  }
  if (settings.ledger_heartbeat_ms == 0 ||
      settings.ledger_election_ms < 5 * settings.ledger_heartbeat_ms) {
    return fail(Problem::bad_input,
                "Set ledger_heartbeat_ms to 1 or more, and ledger_election_ms to at least five "
                "times that.");
  }
  return {};
}

Result<> assign(Settings& settings, const std::string& assignment) {
  const size_t equals = assignment.find('=');
  if (equals == std::string::npos) {
    return fail(Problem::bad_input, "Write the setting {} as name=value.", assignment);
  }
  const std::string name = assignment.substr(0, equals);  // The value may hold a secret.
  const std::string text = assignment.substr(equals + 1);
  const Json value = Json::parse(text, nullptr, false);
  if (value.is_structured()) TRY(check_no_repeated_key(text, "The setting " + name));
  Json json = settings;
  json[name] = value.is_discarded() ? Json(text) : value;
  TRY_ASSIGN(settings, read_strictly<Settings>(json, "The setting " + name));
  return {};
}

std::string host_name() {
  std::array<char, HOST_NAME_MAX + 1> name{};
  gethostname(name.data(), HOST_NAME_MAX);
  return name.data();
}

}  // namespace

Result<Config> config_as_written(const fs::path& file) {
  const auto text = read_file(file);
  if (!text) return fail(Error{Problem::bad_input, text.error().message});
  TRY_ASSIGN(const Json json, parse_json_object(*text, file.string()));
  TRY_ASSIGN(Config config, read_strictly<Config>(json, file));
  TRY(check(config.settings));
  if (config.control.empty() || config.dir.empty() || config.store.location.empty()) {
    return fail(Problem::bad_input,
                "{} lacks control, dir or store; use a file that `cluster init` wrote.",
                file.string());
  }
  return config;
}

Result<Config> load_config(const fs::path& file, const ConfigOverrides& overrides) {
  TRY_ASSIGN(Config config, config_as_written(file));
  const auto beside_file = [&](const std::string& path) {
    return (fs::absolute(file).parent_path() / path).lexically_normal();
  };
  config.dir = overrides.dir.empty() ? beside_file(config.dir) : fs::absolute(overrides.dir);
  if (!is_s3(config.store)) config.store.location = beside_file(config.store.location);
  if (!config.store.ca_file.empty()) config.store.ca_file = beside_file(config.store.ca_file);
  for (StoreSettings& source : config.settings.s3_sources) {
    if (!source.ca_file.empty()) source.ca_file = beside_file(source.ca_file);
  }
  if (std::string& cache = config.settings.shared_cache; !cache.empty()) cache = beside_file(cache);
  if (!overrides.name.empty()) config.name = overrides.name;
  if (config.name.empty()) config.name = host_name();
  return config;
}

Result<> save_config(const Config& config, const fs::path& file) {
  return write_file(file, Json(config).dump(2) + "\n", 0600);
}

bool have_same_values(const Settings& one, const Settings& other) {
  return Json(one) == Json(other);
}

std::vector<std::string> places_that_differ(const Config& one, const Config& other) {
  std::vector<std::string> places;
  for (const Json& change : Json::diff(one, other))
    places.push_back(change["path"].get<std::string>());
  return places;
}

Result<> change_settings(Settings& settings, const std::vector<std::string>& assignments) {
  for (const std::string& assignment : assignments) TRY(assign(settings, assignment));
  return check(settings);
}

S3Sources s3_sources_of(const Config& config) {
  S3Sources sources = config.settings.s3_sources;
  sources.emplace_back(config.store).location = "s3://";
  return sources;
}

bool is_loopback(const std::string& host) {
  return host == "localhost" || host == "::1" || host.starts_with("127.");
}

Result<> check_listening(const Config& config) {
  if (config.tls || config.allow_plain_text || is_loopback(config.listen)) return {};
  return fail(Problem::bad_input,
              "Listening on {} without TLS lets anyone on the network read tokens and passwords. "
              "Give `cluster init` --tls, or on a network that you trust --allow-plain-text; in a "
              "node's file these are \"tls\" and \"allow_plain_text\".",
              config.listen);
}

std::string url_of(std::string_view scheme, const std::string& host, uint16_t port) {
  const bool ipv6 = host.find(':') != std::string::npos;
  return fmt::format("{}://{}:{}", scheme, ipv6 ? "[" + host + "]" : host, port);
}

std::string api_url(const ControlAddress& address, bool tls) {
  return url_of(tls ? "https" : "http", address.host, address.api_port);
}

}  // namespace patchcensus
