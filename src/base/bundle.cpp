#include "base/bundle.h"

#include <filesystem>

namespace patchcensus {

std::string& bundle_folder() {
  static auto* const folder = [] {  // Threads may outlive main.
    std::error_code error;
    const std::filesystem::path program = std::filesystem::read_symlink("/proc/self/exe", error);
    return new std::string(error ? "" : program.parent_path().parent_path() / "lib/patchcensus");
  }();
  return *folder;
}

std::optional<std::string> bundled(std::string_view name) {
  if (bundle_folder().empty()) return std::nullopt;
  std::error_code error;
  std::filesystem::path file = std::filesystem::path(bundle_folder()) / name;
  if (!std::filesystem::exists(file, error)) return std::nullopt;
  return file;
}

}  // namespace patchcensus
