// A folder of files that can be fetched or built again: copies of stored objects, and indexes.
//
// It promises nothing: a file may be missing, cut short or damaged, so the reader checks each one.
// That is why it needs no fsync, and why a full or broken disk only makes it slower. While a call
// to its disk hangs, it behaves as if it were empty and had no room.
//
// Its owner lists the files that it wants, the most important first. In a full cache, a file takes
// the place only of those that come later in the list, or are not in it. So a map that does not fit
// leaves a fixed part of itself here. Dropping the oldest file would drop the one needed next.
//
// The end of the list may be *spare* files. Those count as listed only while the list fills under
// seven eighths of the room. The rest is for what tasks fetch or build, such as a busy place.
//
// Neither a spare file nor one that is not listed takes the place of a file that is *in use*, which
// means that it was read in the last five minutes. So a cache that is too small does not thrash.
//
// Ranges of objects (range_log.h) take up to half of the room, as they come, from the list's end.
#pragma once

#include <atomic>
#include <chrono>
#include <filesystem>
#include <functional>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>
#include <unordered_map>
#include <unordered_set>
#include <vector>

#include "store/disk_calls.h"
#include "store/file_reader.h"
#include "store/range_log.h"

namespace patchcensus {

// What is left free on a disk of that size, for logs, the ledger and whatever else lives there.
[[nodiscard]] uint64_t reserve_of_disk_bytes(uint64_t capacity_bytes);

// The folder is its only record of what it holds, so many threads and many processes can share it.
class DiskCache {
 public:
  // Held while a file is read. If that hangs, the next thread to ask for the file removes it, so a
  // task that is begun again does not hang in the same place.
  class Reading {
   public:
    Reading(const DiskCache& cache, const std::string& key);
    Reading(const Reading&) = delete;
    Reading& operator=(const Reading&) = delete;
    ~Reading();

   private:
    friend DiskCache;
    const DiskCache& cache_;
    std::string key_;  // Empty once that file has been removed.
    std::chrono::steady_clock::time_point began_;
  };

  // It stays within the budget, and also leaves some of the disk free. All its keys begin with
  // `key_prefix`, and it neither counts nor removes any other file in the folder.
  DiskCache(std::filesystem::path folder, uint64_t budget_bytes, std::string key_prefix = "")
      : folder_(std::move(folder)),
        budget_bytes_(budget_bytes),
        key_prefix_(std::move(key_prefix)) {}

  // Not for a folder that processes share, since each would count only its own ranges.
  // Requires: no other thread has the cache yet.
  void keep_ranges_too();
  [[nodiscard]] std::optional<std::string> find_range(const StoreRange& range);
  void put_range(const StoreRange& range, std::string_view bytes, bool is_wanted_again);

  [[nodiscard]] std::filesystem::path path_of(const std::string& key) const;

  // Nothing if there is no such file. Asking counts as using it.
  [[nodiscard]] std::optional<uint64_t> size_of(const std::string& key) const;

  // These two do not count as use. The second gives the checksums of the keys of all its files,
  // and of the folders of its ranges.
  [[nodiscard]] bool has(const std::string& key) const;
  [[nodiscard]] std::unordered_set<uint64_t> contents() const;

  // False if there is no such file, or if `use` returns false, which removes the file as damaged.
  bool read(const std::string& key, const std::function<bool(const FileReader&)>& use) const;

  // Replaces the list. Of the files that are not in it, those used longest ago are dropped first.
  void want(const std::vector<std::string>& keys, size_t first_spare = SIZE_MAX);

  // Whether such a file is worth making: put() would find room, and if it is spare, it would count
  // as listed.
  [[nodiscard]] bool would_keep(const std::string& key, uint64_t size_bytes);

  // Says whether there was room. A reader sees the old file or the new one, never a part.
  bool put(const std::string& key, std::string_view bytes);

  // The same for the bytes of another file, if it exists. On one disk, the two share them.
  bool link(const std::string& key, const std::filesystem::path& other);

  // Drops files from the end of the list until the cache is within its limits again, since others
  // may have filled the same folder or disk. Returns how soon it should be called again.
  std::chrono::milliseconds trim();

  void remove(const std::string& key) const;

  // For ranges, the key is that of their folder.
  void remove_if(const std::function<bool(const std::string& key)>& condition);

 private:
  struct File {
    uint64_t size_bytes = 0;
    std::chrono::system_clock::time_point used_at;
    size_t place = 0;  // In the list.
  };

  using Files = std::unordered_map<std::string, File>;

  [[nodiscard]] std::optional<File> look_at(const std::string& key) const;
  [[nodiscard]] size_t place_of(const std::string& key) const;
  [[nodiscard]] std::vector<std::string> keys_on_disk() const;
  [[nodiscard]] bool take_hung_reads_of(const std::string& key) const;
  bool add(const std::string& key, uint64_t size_bytes,
           const std::function<bool(const std::filesystem::path&)>& write);
  void make_folder() const;
  [[nodiscard]] bool lend(uint64_t bytes);
  void count_files();
  [[nodiscard]] uint64_t most_bytes_with_spares() const;
  void find_surplus();
  [[nodiscard]] std::optional<File> make_room_for(const std::string& key, uint64_t size_bytes);
  [[nodiscard]] uint64_t bytes_over_limit(uint64_t further_bytes) const;
  [[nodiscard]] std::vector<Files::iterator> files_after(size_t place, uint64_t needed_bytes);
  [[nodiscard]] bool drop_files_after(size_t place, uint64_t needed_bytes);

  std::filesystem::path folder_;
  std::atomic<uint64_t> budget_bytes_;  // Without what it has lent to the ranges.
  std::string key_prefix_;
  std::optional<RangeLog> ranges_;

  mutable std::mutex readings_mutex_;
  mutable std::vector<Reading*> readings_;

  mutable DiskCalls calls_;
  std::mutex mutex_;
  std::unordered_map<uint64_t, size_t> places_;  // By the checksum of the key.

  size_t first_spare_ = SIZE_MAX;
  size_t first_surplus_ = SIZE_MAX;

  // As of the last count, with this process's changes since.
  Files files_;
  uint64_t used_bytes_ = 0;
  uint64_t lent_bytes_ = 0;
  std::chrono::steady_clock::time_point count_due_;
  bool has_grown_ = false;  // Since it was last trimmed.
};

}  // namespace patchcensus
