#include "control/whole.h"

#include "analyses/import/uploaded_geotiff.h"
#include "analyses/regions/region_attachments.h"
#include "base/text.h"
#include "control/garbage/tripwire.h"
#include "control/region_sets.h"
#include "control/store_layout.h"
#include "packed/overview.h"
#include "store/promised.h"
#include "store/s3_store.h"
#include "store/stamps.h"

namespace patchcensus {
namespace {

// No name of an uploaded file has a folder in it.
const std::string notices_folder = "removing/";

// A head that has all the bytes of its set is GeoJSON, and need not be read.
Result<> check_set_is_whole(Store& store, const TrashRecord& item) {
  const RegionSetRecord& set = item.region_set;
  TRY_ASSIGN(const auto objects, store.list(item.folder));
  const ObjectInfo* head = find_promised(objects, head_of(item));
  if (head != nullptr && !set.is_paged && head->size_bytes >= set.size_bytes) return {};
  TRY_ASSIGN(const auto pages, read_directory_if_paged(store, set));
  return pages ? check_pages_are_present(store, *pages) : Result<>();
}

}  // namespace

Result<Manifest> read_whole_map(Store& store, const std::string& folder, bool with_pictures) {
  TRY_ASSIGN(Manifest manifest,
             read_promised(store, folder + manifest_name, import_again, decode_manifest));
  std::vector<std::string> keys = objects_of(manifest);
  if (with_pictures) keys.emplace_back(overview_name);
  for (size_t index = 0; with_pictures && index < manifest.packs.size(); ++index) {
    if (!manifest.packs[index].uniform) keys.push_back(view_name(index, manifest.packs[index]));
  }
  for (std::string& key : keys) key.insert(0, folder);
  TRY(check_present(store, folder, keys));
  return manifest;
}

Result<> check_whole(Store& store, const TrashRecord& item) {
  if (!item.is_map()) return check_set_is_whole(store, item);
  TRY(read_whole_map(store, item.folder));
  return {};
}

Result<> check_whole(Store& store, const std::string& folder,
                     const std::vector<StoredOutput>& outputs, const RegionEntries& entries) {
  std::vector<std::string> keys{result_key(folder)};
  for (const EntryPart& part : entries.parts) keys.push_back(entry_part_key(folder, part.checksum));
  for (const StoredOutput& output : outputs) {
    for (const OutputPart& part : output.parts) keys.push_back(output.key_of(part));
  }
  return check_present(store, folder, keys);
}

Result<> check_stored(Store& store, const std::vector<std::string>& keys) {
  constexpr size_t most_reads = 4;  // For more, a listing is cheaper.
  if (!keys.empty() && is_pattern_of_pieces(keys.front()))
    return check_pieces_are_present(store, keys);
  if (keys.size() > most_reads)
    return check_present(store, keys.front().substr(0, keys.front().rfind('/') + 1), keys);
  for (const std::string& key : keys) {
    if (key.starts_with(results_area) && key.ends_with(".regions")) {
      TRY(check_slices_are_present(store, key));
    } else if (!key.ends_with('/')) {
      TRY(get_promised(store, key,
                       "check that every node has the store itself and not a copy of it", 1));
    } else if (key.starts_with(maps_area)) {
      TRY(read_whole_map(store, key, /*with_pictures=*/true));
    } else {
      TRY_ASSIGN(const ResultFile result, read_result(store, key));
      TRY(check_whole(store, key, result.outputs, result.entries));
    }
  }
  return {};
}

Result<uint64_t> stored_bytes_in(Store& store, const std::string& folder) {
  TRY_ASSIGN(const auto objects, store.list(folder));
  uint64_t bytes = 0;
  for (const ObjectInfo& object : objects) {
    if (!object.key.ends_with(".tmp")) bytes += object.size_bytes;
  }
  return bytes;
}

std::string removal_notice(const std::string& folder, uint64_t generation) {
  return folder + notices_folder + std::to_string(generation);
}

bool is_removal_notice(const std::string& key) {
  return key.find("/" + notices_folder) != std::string::npos;
}

Result<> check_no_removal_began(Store& store, const std::string& folder,
                                uint64_t since_generation) {
  const std::string notices = folder + notices_folder;
  TRY_ASSIGN(const auto objects, store.list(notices));
  for (const ObjectInfo& notice : objects) {
    const auto generation = parse_number<uint64_t>(notice.key.substr(notices.size()));
    if (generation && *generation >= since_generation)
      return fail(Problem::damaged, "A former ledger has begun to remove {}.", folder);
  }
  return {};
}

std::string head_of(const TrashRecord& item) {
  return item.is_map() ? item.folder + manifest_name : geojson_key(item.region_set.upload_id);
}

bool is_head_or_its_spare(const std::string& key) {
  const std::string name = key.substr(key.rfind('/') + 1);
  return name == manifest_name || name == result_key("") || name == geojson_name || is_spare(key);
}

// An archived object does not stop a restore, which is what gives its owner time to fetch it back.
// But it can have no spare, so it does if a former ledger may have removed anything unannounced.
Result<> secure_head(Store& store, const std::string& head, uint64_t since_generation) {
  TRY_ASSIGN(const uint64_t taken_over_by, first_generation_with_stamps(store));
  if (taken_over_by <= since_generation) return {};
  auto made = make_spare(store, head, taken_over_by);
  if (made || !says_object_is_archived(made.error())) return made;
  TRY_ASSIGN(const bool is_at_risk,
             is_tripwire_broken_or_missing(store, since_generation, taken_over_by));
  if (!is_at_risk) return {};
  return fail(Problem::conflict,
              "A former ledger may still be removing {}, and it cannot be copied while it is "
              "archived; fetch it back from the archive, and try again.",
              head);
}

}  // namespace patchcensus
