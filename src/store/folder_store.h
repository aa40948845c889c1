// A store in a folder, local or shared, with one file for each object.
//
// Folders come with their first object and go with their last, as they seem to in S3. A root that
// has vanished or been unmounted makes the store unavailable, not empty. A call takes as long as
// the file system does, so mount a shared one with a time limit.
#pragma once

#include <filesystem>
#include <memory>

#include "store/store.h"

namespace patchcensus {

[[nodiscard]] Result<std::shared_ptr<Store>> open_folder_store(const std::filesystem::path& root);

// The same for a root that may appear later. With a `required_key`, nothing is written or removed
// in a folder that lacks that object, even if such a folder covers the root in the middle of a
// call.
[[nodiscard]] std::shared_ptr<Store> folder_store_at(const std::filesystem::path& root,
                                                     const std::string& required_key = "");

// Stays on the folder that is at `root` now, whatever is mounted or moved there later.
[[nodiscard]] Result<std::shared_ptr<Store>> pin_folder_store(const std::filesystem::path& root);

}  // namespace patchcensus
