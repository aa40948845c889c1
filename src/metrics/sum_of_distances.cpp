#include "metrics/sum_of_distances.h"

// Highway compiles this file once for each instruction set, and picks one at run time.
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "metrics/sum_of_distances.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace patchcensus::HWY_NAMESPACE {

namespace {

namespace hn = hwy::HWY_NAMESPACE;

constexpr hn::CappedTag<double, slack_columns> real;
constexpr hn::RebindToSigned<decltype(real)> whole;
using Reals = hn::Vec<decltype(real)>;

HWY_INLINE Reals all(double value) {
  return hn::Set(real, value);
}

// It rounds every step as arcsine_of does (grid/trigonometry.h).
HWY_INLINE Reals arcsines_of(Reals sines) {
  const auto is_quarter_turn = hn::Ge(sines, all(1));
  Reals x = hn::IfThenZeroElse(is_quarter_turn, sines);
  Reals times = all(1);
  while (!hn::AllFalse(real, hn::Gt(x, all(0.01)))) {
    const auto is_large = hn::Gt(x, all(0.01));
    const Reals cosine = hn::Sqrt(hn::Sub(all(1), hn::Mul(x, x)));
    x = hn::IfThenElse(is_large, hn::Div(x, hn::Sqrt(hn::Add(all(2), hn::Add(cosine, cosine)))), x);
    times = hn::IfThenElse(is_large, hn::Add(times, times), times);
  }
  const Reals xx = hn::Mul(x, x);
  Reals series = all(15.0 / 336);
  for (const double term : {3.0 / 40, 1.0 / 6}) series = hn::Add(all(term), hn::Mul(xx, series));
  return hn::IfThenElse(is_quarter_turn, all(std::numbers::pi / 2),
                        hn::Mul(times, hn::Add(x, hn::Mul(hn::Mul(x, xx), series))));
}

// The upper and lower halves of the terms are summed apart, so that no lane can overflow.
template <bool IsFlat>
HWY_INLINE Int128 sum_over(std::span<const CellRun> runs, const Rect& box, const Ruler::Rows* rows,
                           const double* alongs, double scale, double diameter_m) {
  auto upper = hn::Zero(whole);
  auto lower = hn::Zero(whole);
  for (const CellRun& run : runs) {
    const Ruler::Rows& row = rows[run.row - box.row];
    for (size_t at = 0, cells = run.length(); at < cells; at += hn::Lanes(real)) {
      const auto in_run = hn::FirstN(real, std::min(cells - at, hn::Lanes(real)));
      Reals along = hn::LoadU(real, alongs + (run.col - box.col) + at);
      if (!IsFlat) along = hn::IfThenElseZero(in_run, hn::Mul(all(row.scale), along));
      Reals length = hn::Sqrt(hn::Add(all(row.across), along));
      if (!IsFlat) length = hn::Mul(all(diameter_m), arcsines_of(hn::Div(length, all(diameter_m))));
      const Reals scaled = hn::Add(hn::Mul(length, all(scale)), all(0.5));
      const auto term = hn::ConvertTo(whole, hn::IfThenElseZero(in_run, scaled));
      upper = hn::Add(upper, hn::ShiftRight<32>(term));
      lower = hn::Add(lower, hn::And(term, hn::Set(whole, UINT32_MAX)));
    }
  }
  return (Int128{hn::GetLane(hn::SumOfLanes(whole, upper))} << 32) +
         hn::GetLane(hn::SumOfLanes(whole, lower));
}

}  // namespace

WideSum distances_on_target(const PatchPiece& piece, const Ruler::Rows* rows, const double* alongs,
                            double scale, const MeasureContext& job) {
  if (job.ruler.is_flat()) {
    return WideSum::of(sum_over<true>(piece.runs, piece.box, rows, alongs, scale, 0));
  }
  const double diameter_m = job.ruler.mean_diameter_m();
  WideSum sum;
  for (auto first = piece.runs.begin(), end = first; first != piece.runs.end(); first = end) {
    while (end != piece.runs.end() && end->row == first->row) ++end;
    sum.add_product(sum_over<false>({first, end}, piece.box, rows, alongs, scale, diameter_m),
                    job.size_of_cell(first->row));
  }
  return sum;
}

}  // namespace patchcensus::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace patchcensus {

HWY_EXPORT(distances_on_target);  // NOLINT(readability-identifier-naming)

WideSum sum_of_distances(const PatchPiece& piece, std::span<const Ruler::Rows> rows,
                         std::span<const double> alongs, double scale, const MeasureContext& job) {
  return HWY_DYNAMIC_DISPATCH(distances_on_target)(piece, rows.data(), alongs.data(), scale, job);
}

}  // namespace patchcensus
#endif
