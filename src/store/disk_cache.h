// A folder of files that can be fetched or built again: copies of stored objects, and indexes.
//
// It promises nothing: a file may be missing, cut short or damaged, so the reader checks each one.
// That is why it needs no fsync, and why a full or broken disk only makes it slower.
#pragma once

#include <chrono>
#include <filesystem>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>

namespace patchcensus {

// Beyond its budget, it drops the files that were used longest ago. The folder is its only record,
// so many threads and many processes can share it.
class DiskCache {
 public:
  DiskCache(std::filesystem::path folder, uint64_t budget_bytes)
      : folder_(std::move(folder)), budget_bytes_(budget_bytes) {}

  [[nodiscard]] std::filesystem::path path_of(const std::string& key) const;

  // Nothing if there is no such file. Asking counts as using it.
  [[nodiscard]] std::optional<uint64_t> size_of(const std::string& key) const;

  // Says whether there was room. A reader sees the old file or the new one, never a part.
  bool put(const std::string& key, std::string_view bytes);

  void remove(const std::string& key) const;

  [[nodiscard]] uint64_t budget_bytes() const { return budget_bytes_; }

 private:
  void make_room_for(uint64_t size_bytes);

  std::filesystem::path folder_;
  uint64_t budget_bytes_;
  std::mutex mutex_;
  uint64_t used_bytes_ = 0;  // At the last count, plus what we have written since.
  std::optional<std::chrono::steady_clock::time_point> counted_at_;
};

}  // namespace patchcensus
