// Renames within one file system, which can be taken back.
#pragma once

#include <filesystem>
#include <system_error>
#include <vector>

namespace patchcensus {

class Renames {
 public:
  using Path = std::filesystem::path;

  // Fails with std::errc::file_exists rather than replace anything.
  [[nodiscard]] std::error_code move(const Path& from, const Path& to);

  // Keeps the old file as `aside`. If the file system has hard links, `to` is never absent.
  [[nodiscard]] std::error_code replace(const Path& from, const Path& to, const Path& aside);

  // Takes them all back, the last first. It stops at one that fails, and then gives false.
  [[nodiscard]] bool undo();

 private:
  std::vector<std::pair<Path, Path>> ways_back_;
};

}  // namespace patchcensus
