#include "measuring/run_sweep.h"

#include <bit>
#include <numeric>

namespace patchcensus {

void RunsByColumn::sort(std::span<const LabelledRun> unsorted) {
  const auto [west, east] = first_columns_of(unsorted);
  west_ = west;
  width_bits_ = static_cast<int>(std::bit_width((east - west_) / (2 * unsorted.size())));
  ends_.assign(bucket_of(east) + 1, 0);
  for (const LabelledRun& run : unsorted) ++ends_[bucket_of(run.col)];
  // A counting sort. Each entry of `ends_` begins as its bucket's start, and rises as that fills.
  std::exclusive_scan(ends_.begin(), ends_.end(), ends_.begin(), 0U);
  runs.resize(unsorted.size());
  for (const LabelledRun& run : unsorted) runs[ends_[bucket_of(run.col)]++] = run;
}

}  // namespace patchcensus
