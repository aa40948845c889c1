#include "analyses/import/packed_upload.h"

#include <algorithm>

#include "base/bytes.h"
#include "census/imported_map.h"

namespace patchcensus {
namespace {

// No uploaded file can begin with an underscore.
constexpr const char* notes_folder = "_manifests/";
constexpr const char* note_ending = ".sent";

}  // namespace

Result<> put_upload_file(Store& store, const std::string& folder, const std::string& file,
                         std::string_view bytes) {
  if (file == manifest_name) {
    const std::string note = fmt::format("{:016x}{}", checksum(bytes), note_ending);
    TRY(store.put(folder + notes_folder + note, ""));
  }
  return store.put(folder + file, bytes);
}

// The notes are listed last, so that they include that of the manifest which was read.
Result<std::shared_ptr<const CellSource>> open_packed_upload(const std::shared_ptr<Store>& store,
                                                             const std::string& folder) {
  TRY_ASSIGN(std::shared_ptr<const CellSource> map, open_imported_map(store, folder));
  TRY_ASSIGN(const auto notes, store->list(folder + notes_folder));
  const auto is_note = [](const ObjectInfo& each) { return each.key.ends_with(note_ending); };
  if (std::ranges::count_if(notes, is_note) <= 1) return map;
  return fail(Problem::bad_input,
              "The upload was sent two different manifests; send the map again, in a new upload.");
}

}  // namespace patchcensus
