#include "metrics/sum_of_distances.h"

// Highway compiles this file once for each instruction set, and picks one at run time.
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "metrics/sum_of_distances.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace patchcensus::HWY_NAMESPACE {

// The upper and lower halves of the terms are summed apart, so that no lane can overflow.
Int128 distances_on_target(const PatchPiece& piece, std::span<const double> of_row,
                           std::span<const double> of_col, double scale) {
  namespace hn = hwy::HWY_NAMESPACE;
  const hn::CappedTag<double, slack_columns> real;
  const hn::RebindToSigned<decltype(real)> whole;
  auto upper = hn::Zero(whole);
  auto lower = hn::Zero(whole);
  for (const CellRun& run : piece.runs) {
    const auto across = hn::Set(real, of_row[run.row - piece.box.row]);
    const double* const along = &of_col[run.col - piece.box.col];
    for (size_t at = 0, cells = run.length(); at < cells; at += hn::Lanes(real)) {
      const auto length = hn::Sqrt(hn::Add(across, hn::LoadU(real, along + at)));
      const auto scaled = hn::Add(hn::Mul(length, hn::Set(real, scale)), hn::Set(real, 0.5));
      const auto in_run = hn::FirstN(whole, std::min(cells - at, hn::Lanes(real)));
      const auto term = hn::IfThenElseZero(in_run, hn::ConvertTo(whole, scaled));
      upper = hn::Add(upper, hn::ShiftRight<32>(term));
      lower = hn::Add(lower, hn::And(term, hn::Set(whole, UINT32_MAX)));
    }
  }
  return (Int128{hn::GetLane(hn::SumOfLanes(whole, upper))} << 32) +
         hn::GetLane(hn::SumOfLanes(whole, lower));
}

}  // namespace patchcensus::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace patchcensus {

HWY_EXPORT(distances_on_target);  // NOLINT(readability-identifier-naming)

Int128 sum_of_distances(const PatchPiece& piece, std::span<const double> of_row,
                        std::span<const double> of_col, double scale) {
  return HWY_DYNAMIC_DISPATCH(distances_on_target)(piece, of_row, of_col, scale);
}

}  // namespace patchcensus
#endif
