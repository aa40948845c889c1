#include "cli/import_to_cluster.h"

#include "base/names.h"
#include "cli/progress_bar.h"
#include "cli/table.h"
#include "cli/uploading.h"
#include "client/upload_store.h"
#include "edits/corrected_map.h"
#include "net/random_id.h"
#include "packed/write_map.h"

namespace patchcensus {
namespace {

Result<Json> submit_import(ApiClient& client, Json source, const MapTarget& target,
                           const SeenName& seen) {
  source["name"] = target.name;
  if (!target.from.empty()) source["from"] = target.from;
  if (!target.from_version.empty()) source["from_version"] = target.from_version;
  source["overwrite"] = target.overwrite;
  source["if_revision"] = seen.revision;
  if (seen.free_since) source["free_since"] = *seen.free_since;
  return submit_job(client, "/v1/maps", source);
}

// Gives the import's source. A cluster of 0.4.0 would store that code as a class, but
// refuses this field.
Result<Json> upload(ApiClient& client, const CellSource& source, const std::string& id,
                    int threads) {
  UploadStore store(client, id);
  ProgressBar bar("Uploading", source.info().rect().cell_count());
  TRY_ASSIGN(const Manifest manifest,
             write_packed_map(source, {.store = store}, threads, bar.sink()));
  Json request{{"upload", id}};
  if (std::ranges::count(manifest.classes, unconfirmed_gap_code) > 0)
    request["tile_nodata"] = "ask";
  return request;
}

}  // namespace

Result<> see_through(ApiClient& client, const Json& submitted, const MapTarget& target) {
  TRY_ASSIGN(const Json status, wait_for_job(client, submitted));
  TRY(check_done(status).map_error([](Error error) {
    if (error.message.find("--reclass '30..=1") != std::string::npos)
      error.message += " The workers cannot apply those, so also add --upload.";
    return error;
  }));
  fmt::print(stderr, "Imported {}, version {}.\n", target.name, status.value("id", ""));
  return {};
}

Result<SeenName> name_to_take(ApiClient& client, const MapTarget& target) {
  TRY(check_name("map", target.name));
  TRY_ASSIGN(const SeenName seen, look_up(client, "maps", target.name));
  if (seen.revision == 0 || target.overwrite) return seen;
  return fail(Problem::conflict,
              "There is already a map named {}; choose another name, or pass --overwrite.",
              target.name);
}

Result<Json> submit_to_workers(ApiClient& client, const Json& source, const MapTarget& target) {
  TRY_ASSIGN(const SeenName seen, name_to_take(client, target));
  return submit_import(client, source, target, seen);
}

Result<> import_by_workers(const Json& source, const MapTarget& target) {
  TRY_ASSIGN(const auto client, connect_to_cluster());
  TRY_ASSIGN(const Json submitted, submit_to_workers(*client, source, target));
  return see_through(*client, submitted, target);
}

MapTarget PassingMaps::new_target() {
  return {names_.emplace_back("importing-" + new_random_id())};
}

PassingMaps::~PassingMaps() {
  const auto purge = [&](const std::string& name) -> Result<> {
    TRY_ASSIGN(const Json map, client_.ask({.path = "/v1/maps/" + name}));
    TRY(delete_name(client_, "maps", name));
    const std::string id = map.value("version", "");
    TRY_ASSIGN(const SeenName seen, look_up(client_, "trash", id));
    return client_.remove(fmt::format("/v1/trash/{}?{}", id, seen.as_query()), seen.revision != 0);
  };
  for (const std::string& name : names_) {
    if (const auto done = purge(name); !done && done.error().problem != Problem::not_found)
      print_warnings({fmt::format("The map {} is no longer needed; delete and purge it.", name)});
  }
}

Result<> import_by_upload(ApiClient& client, const CellSource& source, const MapTarget& target,
                          int threads) {
  TRY_ASSIGN(const SeenName seen, name_to_take(client, target));
  Json request;
  const auto submitted = with_upload(
      client,
      [&](const std::string& id) {
        return upload(client, source, id, threads).map([&](Json made) {
          request = std::move(made);
        });
      },
      [&](const std::string& /*id*/) {
        if (target.from.empty()) request.erase("tile_nodata");
        return submit_import(client, request, target, seen);
      });
  if (!submitted) return fail(submitted.error());
  print_warnings(all_warnings_of(source));
  return see_through(client, *submitted, target);
}

}  // namespace patchcensus
