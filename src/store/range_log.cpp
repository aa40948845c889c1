#include "store/range_log.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>
#include <algorithm>
#include <map>

#include "base/bytes.h"
#include "base/memory_meter.h"

namespace patchcensus {
namespace {

constexpr FormatTag range_tag = "PCrng001";

constexpr uint64_t usual_segments = 64;
constexpr uint64_t least_segment_bytes = 1 << 20;
constexpr uint64_t most_segment_bytes = uint64_t{2} << 30;

// The index takes about 80 bytes for each, so 40 MB in all.
constexpr size_t most_ranges = 1 << 19;

std::string folder_of_object(const std::string& key) {
  return key.substr(0, key.rfind('/') + 1);
}

// Not every file system knows O_TMPFILE. If this fails, so do all reads and writes.
int create_nameless_file_in(const std::filesystem::path& folder) {
  const std::string path = (folder / "ranges.tmp").string();
  const int file = open(path.c_str(), O_CREAT | O_TRUNC | O_RDWR | O_CLOEXEC, 0600);
  unlink(path.c_str());
  return file;
}

}  // namespace

struct RangeLog::Segment {
  struct Record {
    uint64_t name = 0;
    uint32_t offset = 0;
    uint32_t size_bytes = 0;
  };

  Segment(const std::filesystem::path& folder, uint64_t its_number)
      : file(create_nameless_file_in(folder)), number(its_number) {}
  Segment(const Segment&) = delete;
  Segment& operator=(const Segment&) = delete;
  ~Segment() {
    if (file >= 0) close(file);
  }

  const int file;
  const uint64_t number;
  uint64_t used_bytes = 0;
  size_t ranges = 0;
  std::map<std::string, std::vector<Record>> records;  // By folder.
};

std::string name_of_range(const StoreRange& range) {
  return fmt::format("{} {} {}", range.key, range.offset, range.size_bytes);
}

RangeLog::RangeLog(std::filesystem::path folder, uint64_t most_bytes,
                   std::function<bool(uint64_t)> borrow)
    : folder_(std::move(folder)),
      segment_bytes_(
          std::clamp(most_bytes / usual_segments, least_segment_bytes, most_segment_bytes)),
      most_segments_(std::min(most_bytes / segment_bytes_, 4 * usual_segments)),
      borrow_(std::move(borrow)) {}

std::optional<std::string> RangeLog::find(const StoreRange& range) {
  const std::string name = name_of_range(range);
  std::unique_lock lock(mutex_);
  const auto found = places_.find(checksum(name));
  if (found == places_.end()) return std::nullopt;
  const auto [segment, offset, size_bytes] = found->second;
  const bool is_old = segment->number < segments_.front()->number + segments_.size() / 4;
  lock.unlock();
  std::string record(size_bytes, 0);
  if (pread(segment->file, record.data(), size_bytes, offset) != size_bytes) return std::nullopt;
  Reader in(unseal(range_tag, record).value_or(""));
  const bool is_ours = in.text() == name;
  const std::string_view bytes = in.text();
  if (!is_ours || !in.finished()) return std::nullopt;
  // If that could drop a segment, reading the log in its order would drop each just before its
  // turn.
  if (is_old) append(range, bytes, /*may_drop_oldest=*/false);
  return std::string(bytes);
}

void RangeLog::put(const StoreRange& range, std::string_view bytes, bool is_wanted_again) {
  std::unique_lock lock(mutex_);
  const bool is_full = segments_made_ > segments_.size();
  lock.unlock();
  if (is_wanted_again || !is_full) append(range, bytes, is_wanted_again);
}

// A reader that comes before the bytes are written finds no record, which is a miss.
void RangeLog::append(const StoreRange& range, std::string_view bytes, bool may_drop_oldest) {
  MemoryMeter own;  // The task that happens to add a range does not pay for the index.
  const MeteredMemory metered(own);
  if (most_segments_ == 0 || bytes.size() > segment_bytes_ / 2) return;
  const std::string name = name_of_range(range);
  Writer out;
  out.text(name);
  out.text(bytes);
  const std::string record = seal(range_tag, out.take());
  std::unique_lock lock(mutex_);
  if (!has_room_for(record.size()) && !add_segment(lock, may_drop_oldest)) return;
  const Place place{segments_.back(), static_cast<uint32_t>(segments_.back()->used_bytes),
                    static_cast<uint32_t>(record.size())};
  place.segment->used_bytes += record.size();
  ++place.segment->ranges;
  place.segment->records[folder_of_object(range.key)].push_back(
      {checksum(name), place.offset, place.size_bytes});
  places_[checksum(name)] = place;
  lock.unlock();
  std::ignore = pwrite(place.segment->file, record.data(), record.size(), place.offset);
}

bool RangeLog::has_room_for(uint64_t size_bytes) const {
  return !segments_.empty() && segments_.back()->used_bytes + size_bytes <= segment_bytes_ &&
         segments_.back()->ranges < most_ranges / most_segments_;
}

// No call to the disk is made under the lock. Ranges that come meanwhile are not kept.
bool RangeLog::add_segment(std::unique_lock<std::mutex>& lock, bool may_drop_oldest) {
  const bool may_grow = borrowed_segments_ < most_segments_;
  if ((!may_grow && !may_drop_oldest) || std::exchange(is_adding_segment_, true)) return false;
  std::shared_ptr<Segment> oldest = segments_.empty() ? nullptr : segments_.front();
  const uint64_t number = segments_made_;
  lock.unlock();
  const bool has_grown = may_grow && borrow_(segment_bytes_);
  auto added = has_grown || (may_drop_oldest && oldest) ? std::make_shared<Segment>(folder_, number)
                                                        : nullptr;
  lock.lock();
  is_adding_segment_ = false;
  borrowed_segments_ += has_grown ? 1 : 0;
  if (!added || (!has_grown && (segments_.empty() || segments_.front() != oldest))) return false;
  if (!has_grown) drop(oldest);
  segments_.push_back(std::move(added));
  ++segments_made_;
  return true;
}

void RangeLog::drop(const std::shared_ptr<Segment>& segment) {
  for (const auto& [folder, records] : segment->records) {
    for (const Segment::Record& record : records) {
      const auto place = places_.find(record.name);
      if (place != places_.end() && place->second.segment == segment) places_.erase(place);
    }
  }
  std::erase(segments_, segment);
}

std::vector<std::string> RangeLog::folders() const {
  std::vector<std::string> all;
  const std::lock_guard lock(mutex_);
  for (const auto& segment : segments_) {
    for (const auto& [folder, records] : segment->records) all.push_back(folder);
  }
  return all;
}

// A purged map's cells must leave the disk, so its records become holes.
void RangeLog::erase_if(const std::function<bool(const std::string&)>& condition) {
  std::vector<Place> erased;
  std::unique_lock lock(mutex_);
  for (const auto& segment : segments_) {
    std::erase_if(segment->records, [&](const auto& of_folder) {
      if (!condition(of_folder.first)) return false;
      for (const Segment::Record& record : of_folder.second) {
        places_.erase(record.name);
        erased.push_back({segment, record.offset, record.size_bytes});
      }
      return true;
    });
  }
  lock.unlock();
  for (const auto& [segment, offset, size_bytes] : erased) {
    if (fallocate(segment->file, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, offset, size_bytes) !=
        0)
      std::ignore = pwrite(segment->file, std::string(size_bytes, 0).data(), size_bytes, offset);
  }
}

uint64_t RangeLog::shrink() {
  std::shared_ptr<Segment> oldest;  // It is closed once the lock is released.
  const std::lock_guard lock(mutex_);
  if (segments_.empty()) return 0;
  drop(oldest = segments_.front());
  --borrowed_segments_;
  return segment_bytes_;
}

}  // namespace patchcensus
