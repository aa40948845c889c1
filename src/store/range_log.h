// The part of a disk cache that holds ranges of objects (journal/read-through-cache.md).
//
// A file for each range would be millions of files. So ranges are appended to a few large files,
// the *segments*, and the oldest segment is dropped whole. A range that is read from the oldest
// quarter is appended again, so what is in use stays.
//
// The segments have no names, and the index is in memory, so a new process starts without ranges.
// Each record holds its key and a checksum. Whatever goes wrong is only a miss.
#pragma once

#include <deque>
#include <filesystem>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <unordered_map>
#include <vector>

#include "store/store.h"

namespace patchcensus {

// All that tells one range from any other.
[[nodiscard]] std::string name_of_range(const StoreRange& range);

// For many threads at once.
class RangeLog {
 public:
  // `borrow` is asked for the bytes of each further segment, and may refuse.
  RangeLog(std::filesystem::path folder, uint64_t most_bytes, std::function<bool(uint64_t)> borrow);

  [[nodiscard]] std::optional<std::string> find(const StoreRange& range);

  // Once the log is full, it takes only a range that `is_wanted_again`, so a scan pushes none out.
  void put(const StoreRange& range, std::string_view bytes, bool is_wanted_again);

  // Both are about the folders of the objects, with their slashes.
  [[nodiscard]] std::vector<std::string> folders() const;
  void erase_if(const std::function<bool(const std::string& folder)>& condition);

  // Drops the oldest segment, and returns the bytes that were borrowed for it.
  uint64_t shrink();

 private:
  struct Segment;
  struct Place {
    std::shared_ptr<Segment> segment;
    uint32_t offset = 0;
    uint32_t size_bytes = 0;
  };

  void append(const StoreRange& range, std::string_view bytes, bool may_drop_oldest);
  [[nodiscard]] bool has_room_for(uint64_t size_bytes) const;
  [[nodiscard]] bool add_segment(std::unique_lock<std::mutex>& lock, bool may_drop_oldest);
  void drop(const std::shared_ptr<Segment>& segment);

  const std::filesystem::path folder_;
  const uint64_t segment_bytes_;
  const size_t most_segments_;
  const std::function<bool(uint64_t)> borrow_;

  mutable std::mutex mutex_;
  std::deque<std::shared_ptr<Segment>> segments_;  // The oldest first.
  std::unordered_map<uint64_t, Place> places_;     // By the checksum of the range's name.
  size_t borrowed_segments_ = 0;
  uint64_t segments_made_ = 0;
  bool is_adding_segment_ = false;
};

}  // namespace patchcensus
