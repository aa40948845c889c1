#include "base/bundle.h"

#include <filesystem>

namespace patchcensus {

const std::string& installed_program() {
  static const auto* const path = [] {  // Threads may outlive main.
    std::error_code ignored;
    return new std::string(std::filesystem::read_symlink("/proc/self/exe", ignored));
  }();
  return *path;
}

std::string& bundle_folder() {
  static auto* const folder = [] {
    const std::filesystem::path program = installed_program();
    return new std::string(
        program.empty() ? "" : program.parent_path().parent_path() / "lib/patchcensus");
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
