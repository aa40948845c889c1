// The folder into which an import writes, while it does so.
//
// A hidden marker, which is there before any other file and goes last, shows that the folder holds
// an unfinished import. Its lock shows that the import is still running. Nothing is ever removed
// from a folder without that marker, and from one with it only the files that an import writes.
#pragma once

#include <deque>
#include <filesystem>
#include <optional>

#include "base/result.h"
#include "raster/publishing/cleanup.h"

namespace patchcensus {

class ImportFolder {
 public:
  explicit ImportFolder(std::filesystem::path folder) : folder_(std::move(folder)) {}

  // The folder must be new, empty, or left by an import that was killed.
  [[nodiscard]] Result<> claim();

  // Unless this is called, an interrupt or the destructor removes what was written.
  void keep();

  // For a folder that was only a passing copy. It stays unless a killed import has written in it.
  static void remove_if_abandoned(const std::filesystem::path& folder);

 private:
  [[nodiscard]] Result<> create_folders();
  [[nodiscard]] Result<> lock_marker();
  void remove_own_files() const;
  void release();

  std::filesystem::path folder_;
  std::deque<std::filesystem::path> created_folders_;  // The innermost first.
  int marker_ = -1;                                    // Its descriptor.
  bool owns_marker_ = false;
  bool owns_files_ = false;
  std::optional<Cleanup> cleanup_;
};

}  // namespace patchcensus
