// Reads checksummed ranges of objects that never change.
#pragma once

#include "store/store.h"

namespace patchcensus {

// Whether these bytes are what the range of that number should hold.
using RangeCheck = std::function<bool(size_t range, std::string_view bytes)>;

// Reading this much in vain is quicker than another request.
inline constexpr uint64_t usual_widest_gap_bytes = 96 << 10;

// One outcome for each range, in their order, after at most one round trip. Ranges of one object
// that lie close together take one read. Bytes that fail the check give Problem::damaged, and so
// does an object that ends within a range.
[[nodiscard]] std::vector<Result<std::string>> read_through(
    Store& store, std::span<const StoreRange> ranges, const RangeCheck& is_sound,
    uint64_t widest_gap_bytes = usual_widest_gap_bytes);

}  // namespace patchcensus
