#include "store/disk_cache.h"

#include <algorithm>
#include <fstream>

namespace patchcensus {
namespace {

namespace fs = std::filesystem;

std::string file_name_of(std::string key) {
  std::ranges::replace(key, '/', '+');
  return key;
}

}  // namespace

DiskCache::DiskCache(fs::path folder, uint64_t budget_bytes)
    : folder_(std::move(folder)), budget_bytes_(budget_bytes) {
  std::error_code error;
  for (fs::directory_iterator file(folder_, error); file != end(file); file.increment(error)) {
    const uint64_t size_bytes = file->file_size(error);
    if (!error) note_use(file->path().filename(), size_bytes);
  }
}

std::optional<fs::path> DiskCache::file_of(const std::string& key) {
  const std::string name = file_name_of(key);
  const std::lock_guard lock(mutex_);
  const auto known = by_name_.find(name);
  if (known == by_name_.end()) return std::nullopt;
  by_age_.splice(by_age_.end(), by_age_, known->second);
  return folder_ / name;
}

void DiskCache::put(const std::string& key, std::string_view bytes) {
  if (bytes.size() > budget_bytes_) return;
  const std::string name = file_name_of(key);
  note_use(name, bytes.size());
  std::error_code ignored;
  fs::create_directories(folder_, ignored);
  if (std::ofstream(folder_ / name, std::ios::binary) << bytes << std::flush) return;
  // With a full disk, a worker must not claim leaves that it would have to fetch.
  fs::remove(folder_ / name, ignored);
  const std::lock_guard lock(mutex_);
  forget(name);
}

void DiskCache::forget(const std::string& name) {
  const auto copy = by_name_.find(name);
  if (copy == by_name_.end()) return;
  used_bytes_ -= copy->second->size_bytes;
  by_age_.erase(copy->second);
  by_name_.erase(copy);
}

void DiskCache::note_use(const std::string& name, uint64_t size_bytes) {
  const std::lock_guard lock(mutex_);
  forget(name);
  by_name_[name] = by_age_.insert(by_age_.end(), {name, size_bytes});
  for (used_bytes_ += size_bytes; used_bytes_ > budget_bytes_; by_age_.pop_front()) {
    std::error_code ignored;
    fs::remove(folder_ / by_age_.front().name, ignored);
    used_bytes_ -= by_age_.front().size_bytes;
    by_name_.erase(by_age_.front().name);
  }
}

}  // namespace patchcensus
