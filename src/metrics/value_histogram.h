// A histogram whose bounds are values that occur, so that it is exact until it is thinned.
//
//     values     1  1  1  2  2  3  5  8        To drop the bounds 3 and 5, their values are counted
//     bounds     1        2           8        twice: rounded down to 2, and rounded up to 8. The
//     down       3        4           1        value of any rank lies between that rank's value in
//     up         3        2           3        these two lists. Here ranks 0 to 4 are still exact.
//
// This is the summary of Greenwald and Khanna (2001), and two of them add up without further loss.
#pragma once

#include <limits>
#include <span>
#include <vector>

#include "base/bytes.h"

namespace patchcensus {

// Both ends are included.
struct ValueRange {
  double least = std::numeric_limits<double>::lowest();
  double most = std::numeric_limits<double>::max();

  [[nodiscard]] bool is_one_value() const { return least == most; }
  bool operator==(const ValueRange&) const = default;
};

struct CountedValue {
  double value = 0;  // A whole number, as all variables are in fixed point.
  uint64_t times = 0;
};

class ValueHistogram {
 public:
  static constexpr size_t least_bounds = 16;

  // Sorts `values`. Requires: none is counted zero times.
  void add(std::span<CountedValue> values);
  void operator+=(const ValueHistogram& other);

  // Half of the bounds that it keeps are those next to its own median, as the median of a sum of
  // histograms mostly lies among them too. The others part the values evenly, so any value that is
  // frequent stays one. It keeps `least_bounds` in any case.
  void thin(size_t most_bounds);

  // Thins the least and the greatest sixth of the values, which have most of the distinct ones.
  void thin_tails();

  [[nodiscard]] size_t size() const { return bounds_.size(); }
  [[nodiscard]] uint64_t count() const;

  // Ranks count from 0. Requires: `rank` is less than count().
  [[nodiscard]] ValueRange range_of_rank(uint64_t rank) const;

  bool operator==(const ValueHistogram& other) const = default;

  friend void write(Writer& out, const ValueHistogram& histogram);
  friend ValueHistogram read_value_histogram(Reader& in);

 private:
  struct Bound {
    double value = 0;
    uint64_t down = 0;  // How many values come to this one when they are rounded down.
    uint64_t up = 0;

    bool operator==(const Bound&) const = default;
  };

  [[nodiscard]] size_t place_of_rank(uint64_t rank, uint64_t Bound::* rounded) const;
  [[nodiscard]] std::vector<Bound> thinned(size_t first_kept, size_t last_kept,
                                           uint64_t most_between) const;

  std::vector<Bound> bounds_;  // Ascending.
};

[[nodiscard]] ValueHistogram read_value_histogram(Reader& in);

}  // namespace patchcensus
