#include "control/proof/copied_folders.h"

#include "analyses/regions/region_attachments.h"
#include "control/store_layout.h"
#include "control/whole.h"
#include "packed/overview.h"
#include "store/promised.h"

namespace patchcensus {
namespace {

using Listing = std::vector<ObjectInfo>;

constexpr uint64_t seal_bytes = 16;  // A tag and a checksum.

Result<> check_listed(const Listing& listed, const std::string& key, uint64_t least_bytes = 0) {
  const ObjectInfo* object = find_promised(listed, key);
  if (object != nullptr && object->size_bytes >= least_bytes) return {};
  return damaged_object(key, object != nullptr ? "is cut short" : "is missing", "copy it again");
}

Result<> check_slices(const Listing& listed, const std::string& key) {
  for (const std::string& slice : slices_of_region_set(key, listed))
    TRY(check_listed(listed, slice));
  return {};
}

}  // namespace

Result<> check_copied_map(Store& store, const std::string& folder) {
  TRY_ASSIGN(const Manifest manifest,
             read_promised(store, folder + manifest_name, import_again, decode_manifest));
  TRY_ASSIGN(const Listing listed, store.list(folder));
  for (size_t index = 0; index < manifest.packs.size(); ++index) {
    const PackEntry& pack = manifest.packs[index];
    if (pack.uniform) continue;
    TRY(check_listed(listed, folder + pack_name(index, pack.checksum), pack.size_bytes));
    TRY(check_listed(listed, folder + view_name(index, pack), seal_bytes));
  }
  return check_listed(listed, folder + overview_name, seal_bytes);
}

Result<> check_copied_set(Store& store, const RegionSetRecord& set) {
  TRY_ASSIGN(const Listing listed, store.list(upload_folder(set.upload_id)));
  return check_listed(listed, geojson_key(set.upload_id), set.size_bytes + seal_bytes);
}

Result<> check_copied_result(Store& store, const JobRecord& done) {
  const std::string folder = result_folder(done.id, done.attempt);
  TRY_ASSIGN(const ResultFile result, read_result(store, folder));
  if (result.outputs.empty() && result.entries.parts.empty() && done.regions_key.empty()) return {};
  TRY_ASSIGN(const Listing listed, store.list(folder));
  for (const EntryPart& part : result.entries.parts) {
    uint64_t bytes = seal_bytes;
    for (const EntryBlock& block : part.blocks) bytes += block.compressed_bytes;
    TRY(check_listed(listed, entry_part_key(folder, part.checksum), bytes));
  }
  for (const StoredOutput& output : result.outputs) {
    for (const OutputPart& part : output.parts)
      TRY(check_listed(listed, output.key_of(part), part.size_bytes + seal_bytes));
  }
  return done.regions_key.empty() ? Result<>()
                                  : check_slices(listed, key_of_copy(done.regions_key, folder));
}

Result<> check_copied_polygons(Store& store, const JobRecord& job) {
  const std::string& key = job.regions_key;
  TRY_ASSIGN(const Listing listed, store.list(key.substr(0, key.rfind('/') + 1)));
  return check_slices(listed, key);
}

// Of an import that version 0.2.0 accepted, we know only that something was sent.
Result<> check_copied_upload(Store& store, const JobRecord& import) {
  TRY_ASSIGN(const uint64_t bytes, stored_bytes_in(store, import.input_folder));
  const bool lacks_all = bytes == 0 && import.upload_bytes > 0;
  if (bytes >= import.stored_upload_bytes && !lacks_all) return {};
  return fail(Problem::damaged, "The upload {} of the job {} is missing, or a part of it.",
              import.input_folder, import.id);
}

}  // namespace patchcensus
