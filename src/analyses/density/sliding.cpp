// Each column keeps its counts over the window's rows, and gains one row and loses one as the
// window moves down. Along a row, a window's count is then the difference of two running totals.
#include <cstring>

#include "analyses/density/density.h"
#include "analyses/moving_window.h"

// Compiled once for each instruction set, so that its plain loops use the widest vectors there are.
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "analyses/density/sliding.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace patchcensus::HWY_NAMESPACE {
namespace {

constexpr int data_bit = 0;
constexpr int forest_bit = 1;

// Counts the cells that have one bit set, and the pairs of neighbours that both have it.
template <int Bit>
class WindowCounts {
 public:
  WindowCounts(size_t windows, size_t side)
      : cells(windows),
        pairs(windows),
        side_(side),
        cells_in_column_(windows + side - 1),
        eastward_(cells_in_column_.size()),
        southward_(cells_in_column_.size()),
        totals_(cells_in_column_.size() + 1) {}

  // A row enters or leaves. `inner` is its neighbour within the window.
  template <int Sign>
  void change(const uint8_t* __restrict row, const uint8_t* __restrict inner) {
    const size_t width = cells_in_column_.size();
    uint16_t* const __restrict own = cells_in_column_.data();
    uint16_t* const __restrict east = eastward_.data();
    uint16_t* const __restrict south = southward_.data();
    for (size_t x = 0; x < width; ++x) own[x] += Sign * (row[x] >> Bit & 1);
    for (size_t x = 0; x < width; ++x) south[x] += Sign * ((row[x] & inner[x]) >> Bit & 1);
    for (size_t x = 0; x + 1 < width; ++x) east[x] += Sign * ((row[x] & row[x + 1]) >> Bit & 1);
  }

  // Sets `cells` and `pairs`. The eastward pairs of a window's last column lead out of it.
  void sum_along_row() {
    Total total;
    for (size_t x = 0; x < cells_in_column_.size(); ++x) {
      total.cells += cells_in_column_[x];
      total.pairs += eastward_[x] + southward_[x];
      totals_[x + 1] = total;
    }
    const Total* const first = totals_.data();
    const Total* const end = first + side_;
    const uint16_t* const leading_out = &eastward_[side_ - 1];
    for (size_t x = 0; x < cells.size(); ++x) {
      cells[x] = static_cast<int32_t>(end[x].cells - first[x].cells);
      pairs[x] = static_cast<int32_t>(end[x].pairs - first[x].pairs - leading_out[x]);
    }
  }

  std::vector<int32_t> cells;  // For each window of the row.
  std::vector<int32_t> pairs;

 private:
  // These may overflow in a long row, which leaves their differences right.
  struct Total {
    uint32_t cells = 0;
    uint32_t pairs = 0;
  };

  size_t side_;
  std::vector<uint16_t> cells_in_column_;
  std::vector<uint16_t> eastward_;
  std::vector<uint16_t> southward_;
  std::vector<Total> totals_;
};

// Doubles, because processors divide several of those at once. A quotient of such small integers
// never rounds up to a whole number. Nothing out of nothing gives 0.
void set_percents(const std::vector<int32_t>& parts, const std::vector<int32_t>& wholes,
                  uint8_t* __restrict percents) {
  for (size_t x = 0; x < parts.size(); ++x) {
    const int32_t whole = wholes[x];
    percents[x] = static_cast<uint8_t>(static_cast<double>(200 * parts[x] + whole) /
                                       static_cast<double>(2 * whole + (whole == 0 ? 1 : 0)));
  }
}

void paint_row(const uint8_t* __restrict percents, const uint8_t* __restrict bits,
               std::span<uint8_t> row) {
  for (size_t x = 0; x < row.size(); ++x) {
    const uint8_t percent = percents[x];
    const uint8_t otherwise = bits[x] == 0 ? no_density : not_forest;
    row[x] = bits[x] >> forest_bit != 0 ? percent : otherwise;
  }
}

DensityMaps slide_on_target(const Cells& bits, int64_t reach, const Rect& rect) {
  const Rect& all = bits.rect();
  const std::vector<uint8_t> blank(all.cols);
  const auto line = [&](int64_t row) {
    return row < all.row ? blank.data() : bits.at(all.col, row);
  };

  WindowCounts<data_bit> data(rect.cols, 2 * reach + 1);
  WindowCounts<forest_bit> forest(rect.cols, 2 * reach + 1);
  std::vector<uint8_t> percents(rect.cols);
  DensityMaps maps{{rect, std::vector<uint8_t>(rect.cell_count())},
                   {rect, std::vector<uint8_t>(rect.cell_count())}};
  // Without no-data, all windows have as many cells as the first, which saves a quarter of the
  // time.
  const bool has_gaps = std::memchr(bits.data(), 0, all.cell_count()) != nullptr;
  for (int64_t row = all.row - reach; row < rect.end_row(); ++row) {
    const bool counts_data = has_gaps || row <= rect.row;
    if (counts_data) data.change<1>(line(row + reach), line(row + reach - 1));
    forest.change<1>(line(row + reach), line(row + reach - 1));
    if (row < rect.row) continue;

    if (counts_data) data.sum_along_row();
    forest.sum_along_row();
    const auto paint = [&](const auto& parts, const auto& wholes, Canvas<uint8_t>& map) {
      set_percents(parts, wholes, percents.data());
      paint_row(percents.data(), bits.at(rect.col, row),
                std::span(map.values).subspan((row - rect.row) * rect.cols, rect.cols));
    };
    paint(forest.cells, data.cells, maps.fad);
    paint(forest.pairs, data.pairs, maps.fac);

    if (counts_data) data.change<-1>(line(row - reach), line(row - reach + 1));
    forest.change<-1>(line(row - reach), line(row - reach + 1));
  }
  return maps;
}

}  // namespace
}  // namespace patchcensus::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace patchcensus {

HWY_EXPORT(slide_on_target);  // NOLINT(readability-identifier-naming)

DensityMaps slide_over(Cells near, const DensityQuestion& asked, const Rect& rect) {
  using HWY_NAMESPACE::data_bit;
  using HWY_NAMESPACE::forest_bit;
  replace_bytes(near, [&](Code code) {
    return code == no_data ? 0 : 1 << data_bit | asked.forest.count(code) << forest_bit;
  });
  return HWY_DYNAMIC_DISPATCH(slide_on_target)(near, asked.reach, rect);
}

}  // namespace patchcensus
#endif
