// Finds exact medians in bounded memory, over several passes of a census.
//
//     pass 1   |   5  |  40  | [30] |  20  |   5  |     The middle of 100 values is in the third
//     pass 2      45 below   | 2 [9] 19 |  25 above     bucket, so the next pass looks only there.
//
// A median is found when its bucket can hold only one value. On a projected map that mostly takes
// two passes, since patches repeat few patch sizes. docs/internals/architecture.md says when it is
// used.
#pragma once

#include <span>

#include "metrics/totals.h"

namespace patchcensus {

struct MedianSearch {
  std::vector<size_t> variables;  // Those whose medians are wanted.

  // Every task fills the buckets of the first pass, so they decide the size of an answer. Later
  // passes see few distinct values, unless the map is in degrees.
  size_t first_buckets = 256;
  size_t later_buckets = 1024;

  // Both are empty in the first pass, which counts all values of each class.
  std::map<MedianKey, KeyRange> ranges;
  std::map<MedianKey, double> found;

  [[nodiscard]] bool is_first_pass() const { return ranges.empty() && found.empty(); }
};

// What the totals of a whole landscape, counted for `search`, leave to do. It is over when no
// ranges are left.
[[nodiscard]] Result<MedianSearch> narrow(const MedianSearch& search, const Totals& totals);

// These cover only `ranges` and `found`.
[[nodiscard]] std::string encode(const MedianSearch& search);
[[nodiscard]] Result<MedianSearch> decode_median_search(std::string_view bytes);

// Fills the histograms of one pass.
class ValueCounter {
 public:
  // Requires: both outlive it.
  ValueCounter(const MedianSearch& search, Code code, std::map<MedianKey, ValueHistogram>& into);

  // `values` are those of the variables from `first_variable` on.
  void add(size_t first_variable, std::span<const Int128> values, uint64_t times) const;

 private:
  struct Target {
    size_t variable = 0;
    KeyRange range;
    ValueHistogram* histogram = nullptr;
  };

  std::vector<Target> targets_;
};

}  // namespace patchcensus
