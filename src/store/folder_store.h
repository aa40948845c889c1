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

// The same for a root that may appear later.
[[nodiscard]] std::shared_ptr<Store> folder_store_at(const std::filesystem::path& root);

}  // namespace patchcensus
