#include "measuring/nearest_in_tile.h"

#include "base/shortcuts.h"

#include "measuring/run_tree.h"

// Highway compiles this file once for each instruction set, and picks one at run time.
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "measuring/nearest_in_tile.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace patchcensus::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

constexpr int reach = CloseDistances::reach;
constexpr int window_rows = 2 * reach;
constexpr int most_cols = ClassPlane::strip_cols - 2 * reach;  // A longer run is taken in parts.
constexpr hn::CappedTag<uint32_t, window_rows> bits;
constexpr hn::RebindToSigned<decltype(bits)> whole;
constexpr hn::Rebind<float, decltype(bits)> real;
using Bits = hn::Vec<decltype(bits)>;
using Reals = hn::Vec<decltype(real)>;

// It is the exponent of the same number as a float. Requires: each is from 1 to 2^24.
HWY_INLINE auto highest_bit(Bits words) {
  const auto as_float = hn::BitCast(whole, hn::ConvertTo(real, hn::BitCast(whole, words)));
  return hn::Sub(hn::ShiftRight<23>(as_float), hn::Set(whole, 127));
}

HWY_INLINE uint64_t lanes_of(auto tag, auto mask) {
  uint64_t lanes = 0;
  hn::StoreMaskBits(tag, mask, reinterpret_cast<uint8_t*>(&lanes));
  return lanes;
}

class PatchSearch {
 public:
  PatchSearch(const TilePieces& pieces, const ClassPlane& plane, const CloseDistances& close,
              const Ruler& ruler, bool names_them)
      : pieces_(pieces), plane_(plane), close_(close), ruler_(ruler), names_them_(names_them) {}

  // Requires: the plane holds the rest of the patch's class, and that is not nothing.
  HWY_INLINE Nearest nearest_to(std::span<const CellRun> runs) {
    best_ = {};
    if (close_.beyond == 0 || !look_close_by(runs)) look_further(runs);
    return best_;
  }

 private:
  // For each row from `row` on, the bits round these cells. Bit `reach` stands for all their own
  // columns, so that every run looks like one cell, and the rows of many can be ORed.
  [[nodiscard]] HWY_INLINE Bits bits_round(int64_t row, int64_t col, int cols) const {
    const uint32_t* const words = plane_.word_at(col - reach, row);
    const int shift = plane_.bit_at(col - reach);
    const Bits next = hn::ShiftLeft<1>(hn::LoadU(bits, words + plane_.stride()));
    const Bits window = hn::Or(hn::ShiftRightSame(hn::LoadU(bits, words), shift),
                               hn::ShiftLeftSame(next, 31 - shift));
    // Any bit in the columns of the cells carries into that of the last cell.
    const Bits before_last = hn::Set(bits, ((1U << (cols - 1)) - 1) << reach);
    const Bits carried = hn::Or(window, hn::Add(hn::And(window, before_last), before_last));
    const Bits west = hn::Set(bits, (1 << reach) - 1);
    return hn::Or(hn::And(west, window), hn::AndNot(west, hn::ShiftRightSame(carried, cols - 1)));
  }

  // How many columns away the nearest of those bits is, or `reach` if it is further.
  [[nodiscard]] static HWY_INLINE Reals cols_to_nearest(Bits round) {
    const Bits west = hn::Or(hn::And(round, hn::Set(bits, (1 << reach) - 1)), hn::Set(bits, 1));
    const Bits east = hn::Or(hn::ShiftRight<reach>(round), hn::Set(bits, 1 << reach));
    return hn::ConvertTo(real, hn::Min(hn::Sub(hn::Set(whole, reach), highest_bit(west)),
                                       highest_bit(hn::And(east, hn::Sub(hn::Zero(bits), east)))));
  }

  [[nodiscard]] HWY_INLINE Reals bounds_of(Reals cols, int lane) const {
    return hn::Add(hn::Mul(cols, cols), hn::LoadU(real, &close_.across[lane]));
  }

  static HWY_INLINE int cols_of_part(const CellRun& run, int64_t col) {
    return static_cast<int>(std::min<int64_t>(run.end_col - col, most_cols));
  }

  // Returns whether that has settled it.
  HWY_INLINE bool look_close_by(std::span<const CellRun> runs) {
    const int lanes = static_cast<int>(hn::Lanes(real));
    std::array<float, window_rows> fewest_cols;  // NOLINT(*-member-init)
    Reals least = hn::Set(real, close_.beyond);
    for (int lane = 0; lane < window_rows; lane += lanes) {
      Bits round = hn::Zero(bits);
      for (const CellRun& run : runs) {
        for (int64_t col = run.col; col < run.end_col; col += most_cols) {
          const int64_t row = int64_t{run.row} - reach + lane;
          round = hn::Or(round, bits_round(row, col, cols_of_part(run, col)));
        }
      }
      const Reals cols = cols_to_nearest(round);
      hn::StoreU(cols, real, &fewest_cols[lane]);
      least = hn::Min(least, bounds_of(cols, lane));
    }
    const float bound = hn::GetLane(hn::MinOfLanes(real, least));
    if (bound >= close_.beyond) return false;
    const float limit = std::min(bound * close_.spread, close_.beyond);
    for (int lane = 0; lane < window_rows; lane += lanes) {
      uint64_t found = lanes_within(limit, hn::LoadU(real, &fewest_cols[lane]), lane);
      if (names_them_ || !ruler_.is_flat()) {
        if (found != 0) measure_pairs_within(limit, runs, lane);
        continue;
      }
      for (; found != 0; found &= found - 1) {  // Here it does not matter where the pair lies.
        const int row = lane + std::countr_zero(found);
        best_.squared = std::min(best_.squared, ruler_.squared(reach, row, fewest_cols[row]));
      }
    }
    return ruler_.longest_straight(best_.squared) <=
           limit * close_.unit * (1 - CloseDistances::rounding);
  }

  [[nodiscard]] HWY_INLINE uint64_t lanes_within(float limit, Reals cols, int lane) const {
    return lanes_of(real, hn::Le(bounds_of(cols, lane), hn::Set(real, limit)));
  }

  void measure_pairs_within(float limit, std::span<const CellRun> runs, int lane) {
    std::array<float, window_rows> apart{};
    for (const CellRun& run : runs) {
      const int64_t top = int64_t{run.row} - reach + lane;
      for (int64_t col = run.col; col < run.end_col; col += most_cols) {
        const Reals cols = cols_to_nearest(bits_round(top, col, cols_of_part(run, col)));
        hn::StoreU(cols, real, apart.data());
        for (uint64_t found = lanes_within(limit, cols, lane); found != 0; found &= found - 1) {
          const int64_t row = top + std::countr_zero(found);
          const auto gap = static_cast<int64_t>(apart[row - top]);
          offer(ruler_.squared(run.row, row, apart[row - top]), row, col - gap,
                col + cols_of_part(run, col) + gap);
        }
      }
    }
  }

  // All the set bits among these cells are at that distance.
  HWY_INLINE void offer(double squared, int64_t row, int64_t col, int64_t end_col) {
    if (!names_them_) {
      best_.squared = std::min(best_.squared, squared);
      return;
    }
    if (squared > best_.squared) return;
    const uint32_t* const words = plane_.word_at(col, row);
    const uint64_t both = words[0] | uint64_t{words[plane_.stride()]} << ClassPlane::strip_cols;
    const uint32_t cells = both >> plane_.bit_at(col) & ((uint64_t{1} << (end_col - col)) - 1);
    ClassPlane::for_each_run_in(cells, col, row, [&](const CellRun& run) {
      best_ =
          std::min(best_, {squared, pieces_.patch_of(pieces_.piece_at(place_of(run.col, row)))});
    });
  }

  HWY_NOINLINE void look_further(std::span<const CellRun> runs) {
    constexpr size_t few_runs = 64;
    own_.clear();
    Rect box = rect_of(runs[0]);
    for (const CellRun& run : runs) {
      own_.push_back({run});
      box = box_around(box, rect_of(run));
    }
    if (own_.size() > few_runs) put_in_tree_order(own_);
    const RunTree tree(own_, ruler_);
    const Rect& tile = pieces_.tile();
    const int64_t turn = ruler_.rounded_turn_cols();
    for (double squared = 3 * std::max(close_.beyond, 1.F) * close_.unit;; squared *= 3) {
      squared = std::min(squared, best_.squared);
      Rect window = ruler_.reach(box, squared);
      if (window.col + turn < tile.end_col() || window.end_col() - turn > tile.col) {
        window = {tile.col, window.row, tile.cols, window.rows};
      }
      if (window.contains(tile)) squared = best_.squared;
      look_in(intersect(window, tile), squared, tree);
      if (best_.squared <= squared) return;
    }
  }

  // For other patches within that distance of the runs in `tree`.
  void look_in(const Rect& window, double squared, const RunTree& tree) {
    constexpr Place another_patch = 1;  // The tree's runs have zero.
    const auto measure = [&](const CellRun& run) HWY_ATTR {
      Nearest found{squared, another_patch};
      tree.improve({run, no_patch, another_patch}, found);
      if (found.patch == another_patch) return;
      squared = found.squared;
      offer(squared, run.row, run.col, run.end_col);
    };
    const auto lanes = static_cast<int64_t>(hn::Lanes(bits));
    for (int64_t col = window.col - plane_.bit_at(window.col); col < window.end_col();
         col += ClassPlane::strip_cols) {
      const auto from = [&](int64_t first) {
        return static_cast<uint32_t>(UINT64_MAX << std::clamp<int64_t>(first - col, 0, 32));
      };
      const uint32_t wanted = from(window.col) & ~from(window.end_col());
      for (int64_t row = window.row; row < window.end_row(); row += lanes) {
        const uint32_t* const words = plane_.word_at(col, row);
        const Bits cells = hn::And(hn::LoadU(bits, words), hn::Set(bits, wanted));
        for (uint64_t found = ~lanes_of(bits, hn::Eq(cells, hn::Zero(bits))) &
                              ~(UINT64_MAX << std::min(lanes, window.end_row() - row));
             found != 0; found &= found - 1) {
          const int lane = std::countr_zero(found);
          ClassPlane::for_each_run_in(words[lane] & wanted, col, row + lane, measure);
        }
      }
    }
  }

  const TilePieces& pieces_;
  const ClassPlane& plane_;
  const CloseDistances& close_;
  const Ruler& ruler_;
  bool names_them_;
  Nearest best_;
  LabelledRuns own_;
};

// Whether one cell parts a run of the piece from another patch to the east.
bool has_neighbour_two_cols_east(const TilePieces& pieces, uint32_t piece,
                                 const ClassPlane& plane) {
  const std::span<const CellRun> runs = pieces.runs_of(piece);
  for (size_t i = 0; i + 1 < runs.size(); ++i) {
    const int64_t col = runs[i].end_col + int64_t{1};
    const uint32_t cell = *plane.word_at(col, runs[i].row) >> plane.bit_at(col);
    if ((cell & uint32_t{runs[i + 1].col != col}) != 0 &&
        pieces.patch_of(pieces.piece_at(place_of(col, runs[i].row))) != pieces.patch_of(piece)) {
      return true;
    }
  }
  return false;
}

}  // namespace

void nearest_on_target(const TilePieces& pieces, const TilePieces::Class& all, ClassPlane& plane,
                       const CloseDistances& close, const MeasureContext& job, bool names_them,
                       std::span<Nearest> nearest) {
  PatchSearch search(pieces, plane, close, job.ruler, names_them);
  // Most large patches have a neighbour as near as any can be, and a few of their runs show that.
  constexpr size_t many_runs = 24;
  const double two_cols = job.ruler.is_flat() ? job.ruler.squared(0, 0, 2) : 0;
  const bool two_cols_settle_it = two_cols > 0 && two_cols <= job.ruler.squared(0, 2, 0) &&
                                  !names_them && close.beyond > 0 &&
                                  job.frame.rule == Connectivity::eight;
  std::vector<CellRun> gathered;
  for (uint32_t last = all.begin; last < all.end; ++last) {
    const uint32_t first = pieces.next_of_patch(last);
    if (first > last) continue;
    std::span<const CellRun> runs = pieces.runs_of(last);
    if (two_cols_settle_it && (first != last || runs.size() >= many_runs)) {
      uint32_t piece = first;
      bool is_settled = has_neighbour_two_cols_east(pieces, last, plane);
      for (; !is_settled && piece != last; piece = pieces.next_of_patch(piece)) {
        is_settled = has_neighbour_two_cols_east(pieces, piece, plane);
      }
      if (is_settled) {
        note_taken(Shortcut::neighbour_two_cols_east);
        nearest[last].squared = two_cols;
        continue;
      }
    }
    if (first != last) {
      gathered.assign(runs.begin(), runs.end());
      for (uint32_t piece = first; piece != last; piece = pieces.next_of_patch(piece)) {
        gathered.insert(gathered.end(), pieces.runs_of(piece).begin(), pieces.runs_of(piece).end());
      }
      runs = gathered;
    }
    if (runs.size() == pieces.runs_of(all).size()) return;
    plane.flip(runs);
    nearest[last] = search.nearest_to(runs);
    plane.flip(runs);
  }
}

}  // namespace patchcensus::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace patchcensus {

HWY_EXPORT(nearest_on_target);  // NOLINT(readability-identifier-naming)

// The squared straight line between two cells is a part for their rows plus one for their columns.
// The second grows no faster than the square of the columns, and is least at an end of the rows.
CloseDistances::CloseDistances(const Rect& tile, const Ruler& ruler) {
  const double cols = std::min<double>(reach, ruler.turn_cols() / 2);
  const auto along = [&](int64_t row) { return ruler.least_squared(row, row, row, cols); };
  const auto [narrow, wide] = std::minmax({along(tile.row), along(tile.end_row() - 1)});
  unit = narrow / (cols * cols);
  // The vectors do not look across the antimeridian, so nothing counts as close in such a tile.
  if (static_cast<double>(2 * tile.cols) > ruler.turn_cols()) return;

  double ratio = std::max(wide, along(tile.row + tile.rows / 2)) / narrow;
  for (int rows = 1; rows <= reach; ++rows) {
    double least = reach * reach * unit;
    double most = 0;
    for (int64_t row = tile.row; row + rows < tile.end_row(); ++row) {
      const double squared = ruler.least_squared(row, row + rows, row + rows, 0);
      least = std::min(least, squared);
      most = std::max(most, std::min(squared, reach * reach * unit));
      if (ruler.is_flat()) break;
    }
    ratio = std::max(ratio, most / least);
    across[reach - rows] = static_cast<float>(least / unit * (1 - rounding));
    if (rows < reach) across[reach + rows] = across[reach - rows];
  }
  beyond = static_cast<float>(across[0] * (1 - rounding));
  spread = static_cast<float>(ratio * (1 + 4 * rounding));
}

void find_nearest_in_tile(const TilePieces& pieces, const TilePieces::Class& all, ClassPlane& plane,
                          const CloseDistances& close, const MeasureContext& job, bool names_them,
                          std::span<Nearest> nearest) {
  HWY_DYNAMIC_DISPATCH(nearest_on_target)(pieces, all, plane, close, job, names_them, nearest);
}

}  // namespace patchcensus
#endif
