// Totals as they travel between workers. docs/internals/formats.md gives the layout.
#pragma once

#include "base/bytes.h"
#include "metrics/totals.h"

namespace patchcensus {

// `within` is the rectangle whose patches they count.
void write(Writer& out, const Totals& totals, const Rect& within);
[[nodiscard]] Totals read_totals(Reader& in, const Rect& within);

void write(Writer& out, const MedianRanges& medians);
[[nodiscard]] MedianRanges read_median_ranges(Reader& in);

}  // namespace patchcensus
