#include "raster/files/world_files.h"

#include <filesystem>

#include "raster/files/side_files.h"

namespace patchcensus {
namespace {

namespace fs = std::filesystem;

std::string lower_case_name(const fs::path& path) {
  std::string name = path.filename();
  for (char& c : name) c = static_cast<char>(std::tolower(static_cast<unsigned char>(c)));
  return name;
}

}  // namespace

std::string WorldFiles::as_stored(const std::string& path) {
  if (std::error_code ignored; !is_world_file(path) || fs::exists(path, ignored)) return path;
  const fs::path folder = fs::path(path).parent_path();
  const std::lock_guard lock(mutex_);
  const auto [listed, is_new] = by_folder_.try_emplace(folder);
  auto& files = listed->second;
  if (std::error_code error; is_new) {
    for (fs::directory_iterator at(folder.empty() ? "." : folder, error), end; !error && at != end;
         at.increment(error)) {
      if (is_world_file(at->path().native()))
        files[lower_case_name(at->path())] = folder / at->path().filename();
    }
  }
  const auto found = files.find(lower_case_name(path));
  return found == files.end() ? path : found->second;
}

}  // namespace patchcensus
