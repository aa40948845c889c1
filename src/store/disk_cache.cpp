#include "store/disk_cache.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>
#include <algorithm>
#include <fstream>
#include <vector>

namespace patchcensus {
namespace {

namespace fs = std::filesystem;

// A file's modification time says when it was last used. Setting it on every use would make each
// job write to the disk, so it is only this precise.
constexpr time_t use_precision_seconds = 60;

// Other processes may be filling the same folder, so it is counted again this often.
constexpr auto count_every = std::chrono::seconds(10);

struct CachedFile {
  fs::file_time_type used_at;
  uint64_t size_bytes = 0;
  fs::path path;
};

std::vector<CachedFile> files_in(const fs::path& folder) {
  std::vector<CachedFile> files;
  std::error_code error;
  for (fs::directory_iterator file(folder, error); file != end(file); file.increment(error)) {
    const uint64_t size_bytes = file->file_size(error);
    if (!error) files.push_back({file->last_write_time(error), size_bytes, file->path()});
  }
  return files;
}

}  // namespace

fs::path DiskCache::path_of(const std::string& key) const {
  std::string name = key;
  std::ranges::replace(name, '/', '+');
  return folder_ / name;
}

std::optional<uint64_t> DiskCache::size_of(const std::string& key) const {
  const fs::path path = path_of(key);
  struct stat about{};
  if (stat(path.c_str(), &about) != 0) return std::nullopt;
  if (std::abs(time(nullptr) - about.st_mtime) > use_precision_seconds) {
    utimensat(AT_FDCWD, path.c_str(), nullptr, 0);
  }
  return about.st_size;
}

bool DiskCache::put(const std::string& key, std::string_view bytes) {
  if (bytes.size() > budget_bytes_) return false;
  make_room_for(bytes.size());
  std::error_code error;
  fs::create_directories(folder_, error);
  const fs::path draft = path_of(fmt::format("{}.{}.tmp", key, gettid()));
  const bool is_written = (std::ofstream(draft, std::ios::binary) << bytes << std::flush).good();
  if (is_written) fs::rename(draft, path_of(key), error);
  if (is_written && !error) return true;
  fs::remove(draft, error);
  return false;
}

void DiskCache::remove(const std::string& key) const {
  std::error_code ignored;
  fs::remove(path_of(key), ignored);
}

// A full cache is trimmed by an eighth, so that it need not be counted again for the next file.
void DiskCache::make_room_for(uint64_t size_bytes) {
  const std::lock_guard lock(mutex_);
  const auto now = std::chrono::steady_clock::now();
  used_bytes_ += size_bytes;
  if (counted_at_ && now - *counted_at_ < count_every && used_bytes_ <= budget_bytes_) return;
  counted_at_ = now;
  std::vector<CachedFile> files = files_in(folder_);
  used_bytes_ = size_bytes;
  for (const CachedFile& file : files) used_bytes_ += file.size_bytes;
  if (used_bytes_ <= budget_bytes_) return;
  std::ranges::sort(files, {}, &CachedFile::used_at);
  for (const CachedFile& file : files) {
    if (used_bytes_ <= budget_bytes_ - budget_bytes_ / 8) break;
    std::error_code ignored;
    fs::remove(file.path, ignored);
    used_bytes_ -= file.size_bytes;
  }
}

}  // namespace patchcensus
