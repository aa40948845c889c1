#include "cli/import_to_cluster.h"

#include "api/upload_store.h"
#include "cli/progress_bar.h"
#include "cli/remote.h"
#include "cli/table.h"
#include "cli/uploading.h"
#include "control/names.h"
#include "packed/write_map.h"

namespace patchcensus {
namespace {

Result<Json> submit_import(ApiClient& client, Json source, const MapTarget& target,
                           const SeenName& seen) {
  source["name"] = target.name;
  if (!target.from.empty())
    source.update({{"from", target.from}, {"from_version", target.from_version}});
  source["overwrite"] = target.overwrite;
  source["if_revision"] = seen.revision;
  if (seen.free_since) source["free_since"] = *seen.free_since;
  return submit_job(client, "/v1/maps", source);
}

Result<> see_through(ApiClient& client, const Json& submitted, const MapTarget& target) {
  TRY_ASSIGN(const Json status, wait_for_job(client, submitted));
  TRY(check_done(status));
  fmt::print(stderr, "Imported {}, version {}.\n", target.name, status.value("id", ""));
  return {};
}

// The cluster checks the name again. Refusing here spares a long upload that is bound to fail.
Result<SeenName> name_to_take(ApiClient& client, const MapTarget& target) {
  TRY(check_name("map", target.name));
  TRY_ASSIGN(const SeenName seen, look_up(client, "maps", target.name));
  if (seen.revision == 0 || target.overwrite) return seen;
  return fail(Problem::conflict,
              "There is already a map named {}; choose another name, or pass --overwrite.",
              target.name);
}

Result<> upload(ApiClient& client, const CellSource& source, const std::string& id, int threads) {
  UploadStore store(client, id);
  ProgressBar bar("Uploading", source.info().rect().cell_count());
  TRY(write_packed_map(source, {.store = store}, threads, bar.sink()));
  return {};
}

}  // namespace

Result<> import_by_workers(const Json& source, const MapTarget& target) {
  TRY_ASSIGN(const auto client, connect_to_cluster());
  TRY_ASSIGN(const SeenName seen, name_to_take(*client, target));
  TRY_ASSIGN(const Json submitted, submit_import(*client, source, target, seen));
  return see_through(*client, submitted, target);
}

Result<> import_by_upload(ApiClient& client, const CellSource& source, const MapTarget& target,
                          int threads) {
  TRY_ASSIGN(const SeenName seen, name_to_take(client, target));
  const auto submitted = with_upload(
      client, [&](const std::string& id) { return upload(client, source, id, threads); },
      [&](const std::string& id) { return submit_import(client, {{"upload", id}}, target, seen); });
  if (!submitted) return fail(submitted.error());
  print_warnings(all_warnings_of(source));
  return see_through(client, *submitted, target);
}

}  // namespace patchcensus
