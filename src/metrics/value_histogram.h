// Counts values in a bounded number of buckets, as finely as that number allows.
//
// A value's key is its bits as a double, arranged to sort as the values do. A bucket holds the keys
// that differ only in their last `shift` bits, and the shift is the least at which the occupied
// buckets are few enough. That depends only on the set of values, so histograms can be added in any
// order. With few distinct values the shift is zero, and the histogram is exact.
#pragma once

#include <optional>
#include <vector>

#include "base/bytes.h"

namespace patchcensus {

[[nodiscard]] inline uint64_t sortable_key(double value) {
  const auto bits = std::bit_cast<uint64_t>(value);
  return bits >> 63 != 0 ? ~bits : bits | uint64_t{1} << 63;
}

[[nodiscard]] inline double value_of_key(uint64_t key) {
  return std::bit_cast<double>(key >> 63 != 0 ? key ^ uint64_t{1} << 63 : ~key);
}

// Both ends are included.
struct KeyRange {
  uint64_t first = 0;
  uint64_t last = UINT64_MAX;
};

class ValueHistogram {
 public:
  static constexpr size_t least_buckets = 4;  // Enough to split two buckets, and so make progress.

  explicit ValueHistogram(size_t most_buckets = least_buckets) : most_buckets_(most_buckets) {}

  // Of the keys outside `range`, it counts only how many lie on each side.
  void add(uint64_t key, uint64_t times, const KeyRange& range) {
    below_ += key < range.first ? times : 0;
    above_ += key > range.last ? times : 0;
    if (key >= range.first && key <= range.last) add_to_bucket(key >> shift_, times);
  }

  // Requires: both were filled with the same range.
  void operator+=(const ValueHistogram& other);

  [[nodiscard]] uint64_t count() const;

  // The bucket that holds the value of this rank, from 0. Nothing if it lay outside the range.
  [[nodiscard]] std::optional<KeyRange> bucket_of_rank(uint64_t rank) const;

  bool operator==(const ValueHistogram& other) const;

  friend void write(Writer& out, const ValueHistogram& histogram);
  friend ValueHistogram read_value_histogram(Reader& in);

 private:
  struct Bucket {
    uint64_t prefix = 0;  // Of its keys.
    uint64_t count = 0;   // Zero in a free slot.

    auto operator<=>(const Bucket&) const = default;
  };

  void add_to_bucket(uint64_t prefix, uint64_t times);
  void place(const Bucket& bucket);
  void rebuild(int least_shift);
  [[nodiscard]] std::vector<Bucket> sorted() const;

  size_t most_buckets_;
  int shift_ = 0;
  uint64_t below_ = 0;
  uint64_t above_ = 0;
  size_t occupied_ = 0;
  std::vector<Bucket> slots_;  // A hash table with linear probing, at most half full.
};

[[nodiscard]] ValueHistogram read_value_histogram(Reader& in);

}  // namespace patchcensus
