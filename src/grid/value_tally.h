// The values that a map holds, as they are stored, and about how many cells hold each.
#pragma once

#include <cstdint>
#include <map>

#include "grid/map_info.h"

namespace patchcensus {

// It has all values of a map of classes. Of a map of amounts, such as heights, it keeps the lowest,
// the highest and the commonest. Fill is always among those.
class ValueTally {
 public:
  // `cells` lie side by side. This is called for each cell of a noisy map, so it must be quick.
  void add_run(double value, uint64_t cells) {
    constexpr uint64_t long_run_cells = 4;
    if (cells >= long_run_cells || value <= low_ || value >= high_) add(value, cells);
  }

  void add(double value, uint64_t cells);
  void add(const ValueTally& other);

  [[nodiscard]] const std::map<double, uint64_t>& cells() const { return cells_; }

  // Each value, if they are at most 256 codes, and otherwise their range.
  [[nodiscard]] SourceValues as_recorded() const;

 private:
  void thin_out();

  std::map<double, uint64_t> cells_;
  double low_ = 0;  // Rare values between these two are not kept.
  double high_ = 0;
};

}  // namespace patchcensus
