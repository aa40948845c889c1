#include "base/bundle.h"

#include <filesystem>

namespace patchcensus {

std::optional<std::string> bundled(std::string_view name) {
  std::error_code error;
  const std::filesystem::path program = std::filesystem::read_symlink("/proc/self/exe", error);
  if (error) return std::nullopt;
  std::filesystem::path file = program.parent_path().parent_path() / "lib/patchcensus" / name;
  if (!std::filesystem::exists(file, error)) return std::nullopt;
  return file;
}

}  // namespace patchcensus
