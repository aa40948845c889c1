// The six statistics of something that is measured for each patch: _mn, _am, _sd, _cv, _ra and _md.
#pragma once

#include "metrics/catalogue.h"

namespace patchcensus {

using ValueCounts = std::vector<std::pair<Int128, uint64_t>>;

// The values of one variable in a class or a landscape, in fixed point.
struct Sample {
  Spread spread;
  uint64_t count = 0;
  Uint128 size = 0;  // Of all that was measured, as Patch::size counts it.
  double unit = 1;
  std::function<ValueCounts()> list_values;  // In any order. Only a median asks,
  std::optional<double> median;              // and only if no search has found it already.
  std::optional<size_t> stands_for;          // Another variable's number, if these are its values.
  bool follows_fragstats = true;             // Which add_statistics sets.
  HugeSpreads huge;                          // The values that `spread` lacks.
};

// `variable` has a name, unit, title and needs, and a definition that can follow "The mean of".
// `number` is its number among the variables that have medians.
void add_statistics(const Metric& variable, size_t number,
                    const std::function<Sample(const Subject&, const Landscape&)>& sample_of,
                    std::vector<Metric>& metrics);

}  // namespace patchcensus
