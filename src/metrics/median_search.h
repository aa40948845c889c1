// Finds the exact medians of one landscape in bounded memory, mostly in one pass of a census.
//
// The middle patch is small, so on a projected map many others share its values, and histograms
// show those exactly however they are thinned. Otherwise they give a narrow range for the median.
// The next pass then counts each value outside that range as the nearer end of it. That moves no
// median, and leaves so few distinct values that they need little thinning or none.
#pragma once

#include <span>

#include "metrics/totals.h"

namespace patchcensus {

// What one pass looks for in one landscape.
struct MedianSearch {
  std::vector<size_t> variables;
  MedianRanges ranges;  // Empty in the first pass, which counts each variable in each class.
  size_t bounds_held = 1 << 18;  // All the landscape's histograms are thinned at twice as many.

  [[nodiscard]] bool is_first_pass() const { return ranges.empty(); }
};

// The same for all the regions of a job. A job without regions has one, whose number is zero.
struct MedianSearches {
  MedianSearch first;  // In a later pass, it has the variables that any region still needs.
  std::map<uint32_t, MedianSearch> later;
  bool is_first_pass = true;

  // Null if its medians have been found.
  [[nodiscard]] const MedianSearch* in(uint32_t region) const;
};

// Shares that many bounds evenly between the histograms, or between those that need them.
void thin(MedianHistograms& histograms, size_t most_bounds);

// Thins them if they have grown too large for memory.
void limit_memory(MedianHistograms& histograms, const MedianSearch& search);

// Replaces the histograms of a whole landscape, counted for `search`, with `totals.medians`.
[[nodiscard]] Result<> narrow(const MedianSearch& search, Totals& totals);

// Those that are not one value yet.
[[nodiscard]] MedianRanges still_sought(MedianRanges medians);

// Fills the histograms of one pass.
class ValueCounter {
  struct Target;

 public:
  // For each variable, where a class's values go: to its own histogram, and to the landscape's.
  using Targets = std::vector<std::array<Target*, 2>>;

  // Requires: `search` outlives it.
  explicit ValueCounter(const MedianSearch& search) : search_(search) {}

  // They last until take().
  [[nodiscard]] Targets targets_of(Code code);

  // `values` are those of the variables from `first_variable` on.
  void add(const Targets& targets, size_t first_variable, std::span<const Int128> values,
           uint64_t times);

  [[nodiscard]] MedianHistograms take();

 private:
  struct Target {
    ValueRange range;
    ValueHistogram* histogram = nullptr;
    std::vector<CountedValue> waiting;   // To be sorted together.
    std::array<uint16_t, 256> recent{};  // By a hash of the value: where it may be in `waiting`.
  };

  void add(Target& target, double value, uint64_t times);

  const MedianSearch& search_;
  std::map<MedianKey, Target> targets_;
  MedianHistograms histograms_;
};

}  // namespace patchcensus
