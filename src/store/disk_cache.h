// Copies of stored objects on a worker's own disk.
//
// It promises nothing: a copy may be missing, cut short or damaged, so the reader checks each one.
// That is why it needs no fsync, and why a full or broken disk only makes it slower.
#pragma once

#include <filesystem>
#include <list>
#include <mutex>
#include <optional>
#include <string>
#include <unordered_map>

namespace patchcensus {

// For many threads at once. Beyond its budget, it drops what was used longest ago.
class DiskCache {
 public:
  DiskCache(std::filesystem::path folder, uint64_t budget_bytes);

  // Where the copy is, if there is one. Asking counts as using it.
  [[nodiscard]] std::optional<std::filesystem::path> file_of(const std::string& key);
  void put(const std::string& key, std::string_view bytes);

  [[nodiscard]] uint64_t budget_bytes() const { return budget_bytes_; }

 private:
  struct Copy {
    std::string name;
    uint64_t size_bytes = 0;
  };

  void note_use(const std::string& name, uint64_t size_bytes);
  void forget(const std::string& name);  // Requires: the mutex is held.

  std::filesystem::path folder_;
  uint64_t budget_bytes_;
  std::mutex mutex_;
  uint64_t used_bytes_ = 0;
  std::list<Copy> by_age_;  // Oldest first.
  std::unordered_map<std::string, std::list<Copy>::iterator> by_name_;
};

}  // namespace patchcensus
