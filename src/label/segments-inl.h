// How a row meets the row above.
//
//     above   a a a b b b a a       Between two starts of runs, in either row, lies a segment: a
//     row     a a b b a a a a       contact if its bytes agree, and otherwise an edge.
//             ^   ^ ^ ^   ^
//
// The segments are sorted into lists 64 at a time, with masks. The scan then runs one very short
// loop over each list, where a single loop over all segments would do every kind of work for each.
#if defined(PATCHCENSUS_LABEL_SEGMENTS_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef PATCHCENSUS_LABEL_SEGMENTS_INL_H
#undef PATCHCENSUS_LABEL_SEGMENTS_INL_H
#else
#define PATCHCENSUS_LABEL_SEGMENTS_INL_H
#endif

#include <cstring>
#include <span>

#include "label/masks-inl.h"
#include "label/scan.h"

HWY_BEFORE_NAMESPACE();
namespace patchcensus::HWY_NAMESPACE {

inline constexpr size_t max_segments = max_tile_side + 2 * spare_items;

// Some of a row's segments, by their numbers.
class SegmentList {
 public:
  HWY_INLINE void clear() { end_ = numbers_; }
  HWY_INLINE void add(uint64_t bits, size_t base) { end_ = append_places(bits, base, end_); }
  [[nodiscard]] HWY_INLINE std::span<const uint16_t> all() const { return {numbers_, end_}; }

 private:
  uint16_t* end_;
  uint16_t numbers_[max_segments];
};

// It is large, and so is left uninitialized.
class Segments {
 public:
  // Requires: it gets a tile's rows in turn, and the first as its own row above.
  HWY_INLINE void find(const uint8_t* cells, const uint8_t* above, size_t cols, Connectivity rule) {
    cut(cells, above, cols);
    sort(rule);
  }

  [[nodiscard]] HWY_INLINE uint32_t col(size_t i) const { return col_[i]; }
  [[nodiscard]] HWY_INLINE uint32_t faces(size_t i) const { return col_[i + 1] - col_[i]; }
  [[nodiscard]] HWY_INLINE size_t byte(size_t i) const { return byte_[i + 1]; }
  [[nodiscard]] HWY_INLINE size_t byte_above(size_t i) const { return byte_above_[i + 1]; }
  [[nodiscard]] HWY_INLINE size_t byte_and_last(size_t i) const {
    uint16_t both = 0;
    std::memcpy(&both, &byte_[i], sizeof both);
    return both;
  }

  // Counted within their rows.
  [[nodiscard]] HWY_INLINE size_t run(size_t i) const { return run_[i]; }
  [[nodiscard]] HWY_INLINE size_t run_above(size_t i) const { return run_above_[i]; }

  SegmentList run_starts;  // And one more, at the row's end.
  SegmentList edges;
  SegmentList contacts;
  SegmentList further_contacts;  // All but the first of each run.
  SegmentList after_new_runs;    // Each follows a run with no contact, perhaps at the row's end.

  // A corner joins something new only where both rows start a run in the same column.
  SegmentList falling_corners;  // Its run meets the one before its run above.
  SegmentList rising_corners;   // Its run above meets the one before its run.

 private:
#if HWY_TARGET == HWY_AVX3_DL

  // Appends the segments that start at these 64 columns, and returns the new count.
  HWY_INLINE size_t append(uint64_t cuts, size_t base, const uint8_t* cells, const uint8_t* above,
                           size_t count) {
    const hn::Full512<uint8_t> d;
    hn::StoreU(picked(cuts, hn::LoadU(d, cells + base)), d, &byte_[count + 1]);
    hn::StoreU(picked(cuts, hn::LoadU(d, above + base)), d, &byte_above_[count + 1]);
    return append_places(cuts, base, &col_[count]) - col_;
  }

#elif HWY_TARGET != HWY_SCALAR

  // The same, eight columns at a time: the places of a byte's bits are also a shuffle.
  HWY_INLINE size_t append(uint64_t cuts, size_t base, const uint8_t* cells, const uint8_t* above,
                           size_t count) {
    if (cuts == 0) return count;
    const hn::CappedTag<uint8_t, 8> d;
    const hn::Rebind<uint16_t, decltype(d)> wide;
    auto first = hn::Set(wide, static_cast<uint16_t>(base));
#pragma GCC unroll 8
    for (size_t shift = 0; shift < 64; shift += 8) {
      const size_t byte = cuts >> shift & 0xff;
      const auto places = hn::LoadU(d, places_of_set_bits<uint8_t>[byte].data());
      const size_t col = base + shift;
      hn::StoreU(hn::TableLookupBytes(hn::LoadU(d, cells + col), places), d, &byte_[count + 1]);
      hn::StoreU(hn::TableLookupBytes(hn::LoadU(d, above + col), places), d,
                 &byte_above_[count + 1]);
      hn::StoreU(hn::Add(first, hn::PromoteTo(wide, places)), wide, &col_[count]);
      first = hn::Add(first, hn::Set(wide, 8));
      count += hwy::PopCount(byte);
    }
    return count;
  }

#else

  HWY_INLINE size_t append(uint64_t cuts, size_t base, const uint8_t* cells, const uint8_t* above,
                           size_t count) {
    for (; cuts != 0; cuts &= cuts - 1) {
      const size_t col = base + std::countr_zero(cuts);
      col_[count++] = static_cast<uint16_t>(col);
      byte_[count] = cells[col];
      byte_above_[count] = above[col];
    }
    return count;
  }

#endif

  HWY_INLINE void cut(const uint8_t* cells, const uint8_t* above, size_t cols) {
    size_t count = 0;
    for (size_t base = 0; base < cols; base += 64) {
      const uint64_t starts = ~equal_bits(cells + base, cells + base - 1) | uint64_t{base == 0};
      uint64_t cuts = above == cells ? starts : starts | starts_above_[base / 64];
      starts_above_[base / 64] = starts;
      if (cols - base < 64) cuts &= (uint64_t{1} << (cols - base)) - 1;
      count = append(cuts, base, cells, above, count);
    }
    count_ = count;
    col_[count] = static_cast<uint16_t>(cols);
    byte_[0] = cells[0];
    byte_above_[0] = above[0];
    byte_[count + 1] = ~byte_[count];
  }

  HWY_INLINE void sort(Connectivity rule) {
    for (SegmentList* list : {&run_starts, &edges, &contacts, &further_contacts, &after_new_runs,
                              &falling_corners, &rising_corners}) {
      list->clear();
    }
    size_t runs = 0;
    size_t runs_above = 0;
    MarkMover from_contacts;
    MarkMover from_starts;
    for (size_t base = 0, count = count_; base <= count; base += 64) {
      const uint8_t* const here = &byte_[base + 1];
      const uint8_t* const above = &byte_above_[base + 1];
      const uint64_t end = count - base < 64 ? uint64_t{1} << (count - base) : 0;
      const uint64_t within = end - 1;
      const uint64_t starts = ~equal_bits(here, here - 1) & (within | end);
      const uint64_t starts_above = ~equal_bits(above, above - 1) & within;
      const uint64_t alike = equal_bits(here, above) & within;
      runs = count_along(starts, runs, run_ + base);
      runs_above = count_along(starts_above, runs_above, run_above_ + base);
      const uint64_t starts_or_first = starts | uint64_t{base == 0};
      run_starts.add(starts_or_first, base);
      edges.add(~alike & within, base);
      contacts.add(alike, base);

      // From a segment, the next that matters is a contact of the same run, or another run's start.
      const uint64_t passed = ~alike & ~starts_or_first;
      further_contacts.add(from_contacts.move_on(alike, passed) & ~starts, base);
      after_new_runs.add(from_starts.move_on(starts_or_first & ~alike, passed) & starts, base);
      if (rule == Connectivity::four) continue;
      falling_corners.add(starts & starts_above & equal_bits(here, above - 1), base);
      rising_corners.add(starts & starts_above & equal_bits(here - 1, above), base);
    }
  }

  uint64_t starts_above_[max_tile_side / 64];  // A bit for each cell that starts a run.
  size_t count_;
  uint16_t col_[max_segments];
  uint16_t run_[max_segments];
  uint16_t run_above_[max_segments];

  // The first of each comes twice, so that the first runs are number 0. After the last comes
  // another byte, as if a run started at the row's end.
  uint8_t byte_[max_segments];
  uint8_t byte_above_[max_segments];
};

}  // namespace patchcensus::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
