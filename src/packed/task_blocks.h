// The blocks that one task has fetched ahead from a bucket (journal/few-round-trips.md).
//
// They are offered to the cache of ranges too, but a full one turns them away, so the task has
// its own copies until it ends. PackedMap's reader finds them through the thread.
#pragma once

#include <map>

#include "packed/pack.h"
#include "packed/packed_map.h"

namespace patchcensus {

inline constexpr size_t blocks_of_a_pack = (pack_side / block_side) * (pack_side / block_side);

// A block of an open map, or one of these two parts of a pack.
struct BlockId {
  static constexpr uint64_t whole_pack = UINT64_MAX;
  static constexpr uint64_t border = UINT64_MAX - 1;

  uint64_t map = 0;  // Its serial number.
  uint64_t pack = 0;
  uint64_t block = 0;

  [[nodiscard]] BlockId part(bool with_interior) const {
    return {map, pack, with_interior ? whole_pack : border};
  }
  [[nodiscard]] std::string_view key() const {
    return {reinterpret_cast<const char*>(this), sizeof *this};
  }
  auto operator<=>(const BlockId&) const = default;
};

// It lies in the process's memory, under a BlockId.
struct FetchedPack {
  std::string bytes;  // Empty if the disk had room for them.
};

struct WantedPack {
  std::shared_ptr<const PackedMap> map;
  size_t pack = 0;
  std::vector<Rect> parts;  // Within the pack.
};

class TaskBlocks {
 public:
  // While it lives, it is this thread's. Blocks beyond `room_bytes` go only to the shared caches.
  explicit TaskBlocks(uint64_t room_bytes);
  TaskBlocks(const TaskBlocks&) = delete;
  TaskBlocks& operator=(const TaskBlocks&) = delete;
  ~TaskBlocks();

  // May be null.
  [[nodiscard]] static TaskBlocks* of_this_thread();

  // Takes one round trip for the tables that the memory lacks, and one for each 64 MiB of cells.
  // What is damaged or missing is left for the reader, which then reads the whole pack.
  // Requires: all the maps lie in `store`.
  void fetch(Store& store, std::span<const WantedPack> packs);

  // Checked bytes, or null.
  [[nodiscard]] const std::string* find(const BlockId& block) const;

  // Problem::unavailable if the store did not answer for that pack. A reader that misses one of its
  // blocks fails with this, since asking a struggling store for the whole pack makes matters worse.
  [[nodiscard]] Result<> check_answered(const BlockId& pack) const;

  [[nodiscard]] uint64_t held_bytes() const { return held_bytes_; }

 private:
  class Fetch;

  void keep(const BlockId& block, std::string_view bytes);

  uint64_t room_bytes_;
  uint64_t held_bytes_ = 0;
  std::map<BlockId, std::string> blocks_;
  std::map<BlockId, Error> outages_;  // By whole packs.
  TaskBlocks* outer_;
};

}  // namespace patchcensus
