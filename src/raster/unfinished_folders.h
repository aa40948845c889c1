// Folders that must not outlive an interrupt. A half-written labelled map can take gigabytes, in a
// hidden folder that nobody would think to look for.
#pragma once

#include <filesystem>
#include <mutex>
#include <set>

namespace patchcensus {

// On SIGINT or SIGTERM, a thread takes the mutex for good, removes the folders and ends the
// program. A signal that is ignored or handled at the time of the first call is left alone.
struct UnfinishedFolders {
  std::mutex mutex;
  std::set<std::filesystem::path> paths;
};
[[nodiscard]] UnfinishedFolders& unfinished_folders();

}  // namespace patchcensus
