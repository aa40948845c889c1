// Reads checksummed ranges of objects that never change, through a node's one cache of ranges:
// from memory, else from its disk, else from the store (journal/read-through-cache.md).
//
// Nothing is loaded ahead, and cached bytes are checked like any others.
#pragma once

#include "store/store.h"

namespace patchcensus {

class DiskCache;
class Memo;

// Either may be null.
struct RangeCache {
  Memo* memory = nullptr;
  DiskCache* disk = nullptr;

  // The caller must check these bytes.
  [[nodiscard]] std::optional<std::string> find(const StoreRange& range) const;

  // For checked bytes that have just come from the store.
  void keep(const StoreRange& range, const std::string& bytes) const;
};

// Whether these bytes are what the range of that number should hold. It may be asked again.
using RangeCheck = std::function<bool(size_t range, std::string_view bytes)>;

// Reading this much in vain is quicker than another request.
inline constexpr uint64_t usual_widest_gap_bytes = 96 << 10;

// One outcome for each range, in their order, after at most one round trip. Ranges of one object
// that lie close together take one read. Bytes that fail the check give Problem::damaged, and so
// does an object that ends within a range.
[[nodiscard]] std::vector<Result<std::string>> read_through(
    RangeCache cache, Store& store, std::span<const StoreRange> ranges, const RangeCheck& is_sound,
    uint64_t widest_gap_bytes = usual_widest_gap_bytes);

// With the store's own cache.
[[nodiscard]] std::vector<Result<std::string>> read_through(
    Store& store, std::span<const StoreRange> ranges, const RangeCheck& is_sound,
    uint64_t widest_gap_bytes = usual_widest_gap_bytes);

}  // namespace patchcensus
