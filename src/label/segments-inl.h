// How rows meet the rows above them.
//
//     above   a a a b b b a a       Between two starts of runs, in either row, lies a segment: a
//     row     a a b b a a a a       contact if its bytes agree, and otherwise an edge.
//             ^   ^ ^ ^   ^
//
// The segments are sorted into lists 64 at a time, with masks. The scan then runs one very short
// loop over each list, where a single loop over all segments would do every kind of work for each.
//
// The end of each loop is a mispredicted branch, and a row of a reclassed map has only some tens of
// segments. So the segments of many rows are listed together, with an empty one after each row.
#if defined(PATCHCENSUS_LABEL_SEGMENTS_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef PATCHCENSUS_LABEL_SEGMENTS_INL_H
#undef PATCHCENSUS_LABEL_SEGMENTS_INL_H
#else
#define PATCHCENSUS_LABEL_SEGMENTS_INL_H
#endif

#include <algorithm>
#include <cstring>
#include <span>
#include <utility>

#include "label/masks-inl.h"
#include "label/scan.h"

HWY_BEFORE_NAMESPACE();
namespace patchcensus::HWY_NAMESPACE {

// The lists of this many segments fit in a core's first cache.
inline constexpr size_t enough_segments = 1024;
inline constexpr size_t max_segments = enough_segments + max_tile_side + 2 * spare_items;

// Some of the segments, by their numbers.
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
  HWY_INLINE void clear() {
    count_ = 0;
    std::ranges::fill(row_ends_, 0);
  }
  [[nodiscard]] HWY_INLINE bool has_enough() const { return count_ >= enough_segments; }

  // Requires: it gets a tile's rows in turn, and the first as its own row above.
  HWY_INLINE void add_row(const uint8_t* cells, const uint8_t* above, size_t cols) {
    // Most words of a reclassed map have no cut, and a branch on that would be mispredicted often.
    size_t words = 0;
    uint64_t cuts[max_tile_side / 64];
    uint32_t bases[max_tile_side / 64];
    if (above == cells) std::ranges::fill(starts_above_, 0);
    const auto list_word = [&](size_t word, uint64_t first, uint64_t within) HWY_ATTR {
      const uint64_t starts = ~equal_bits(cells + 64 * word, cells + 64 * word - 1);
      cuts[words] = (starts | std::exchange(starts_above_[word], starts) | first) & within;
      bases[words] = 64 * word;
      words += cuts[words] != 0 ? 1 : 0;
    };
    const size_t last = (cols - 1) / 64;
    if (last > 0) list_word(0, 1, UINT64_MAX);
    for (size_t word = 1; word < last; ++word) list_word(word, 0, UINT64_MAX);
    list_word(last, last == 0 ? 1 : 0, UINT64_MAX >> (63 - (cols - 1) % 64));

    size_t count = count_;
    byte_[count] = cells[0];
    for (size_t i = 0; i < words; ++i) count = append(cuts[i], bases[i], cells, above, count);
    col_[count] = static_cast<uint16_t>(cols);
    row_ends_[count / 64] |= uint64_t{1} << count % 64;
    count_ = count + 1;
  }

  // Makes the lists for the rows that were added.
  HWY_INLINE void sort(Connectivity rule) {
    for (SegmentList* list :
         {&row_starts, &run_starts, &run_ends, &edges, &first_contacts, &further_contacts,
          &after_new_runs, &falling_corners, &rising_corners}) {
      list->clear();
    }
    size_t row = -1;  // Each is the number of the last one so far.
    size_t run = -1;
    size_t run_above = -1;
    MarkMover from_contacts;
    MarkMover from_starts;
    for (size_t base = 0, count = count_; base < count; base += 64) {
      const uint8_t* const here = &byte_[base + 1];
      const uint8_t* const above = &byte_above_[base + 1];
      const uint64_t ends = row_ends_[base / 64];
      const uint64_t within =
          ~ends & (count - base < 64 ? (uint64_t{1} << (count - base)) - 1 : -1);
      const uint64_t firsts =
          (ends << 1 | (base == 0 ? 1 : row_ends_[base / 64 - 1] >> 63)) & within;
      const uint64_t starts = (~equal_bits(here, here - 1) | firsts) & within;
      const uint64_t starts_above = (~equal_bits(above, above - 1) | firsts) & within;
      const uint64_t alike = equal_bits(here, above) & within;
      row = count_along(firsts, row, row_ + base);
      run = count_along(starts, run, run_ + base);
      run_above = count_along(starts_above, run_above, run_above_ + base);
      row_starts.add(firsts, base);
      run_starts.add(starts, base);
      run_ends.add((starts & ~firsts) | ends, base);
      edges.add(~alike & within, base);

      // From a segment, the next that matters is a contact of the same run, or the run's end.
      const uint64_t passed = ~alike & ~starts & ~ends;
      const uint64_t further = from_contacts.move_on(alike, passed) & alike & ~starts;
      first_contacts.add(alike & ~further, base);
      further_contacts.add(further, base);
      after_new_runs.add(from_starts.move_on(starts & ~alike, passed) & (starts | ends), base);
      if (rule == Connectivity::four) continue;
      const uint64_t corners = starts & starts_above & ~firsts;
      falling_corners.add(corners & equal_bits(here, above - 1), base);
      rising_corners.add(corners & equal_bits(here - 1, above), base);
    }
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

  // Counted from the first row that was added, or from the row above it.
  [[nodiscard]] HWY_INLINE size_t row(size_t i) const { return row_[i]; }
  [[nodiscard]] HWY_INLINE size_t run(size_t i) const { return run_[i]; }
  [[nodiscard]] HWY_INLINE size_t run_above(size_t i) const { return run_above_[i]; }

  SegmentList row_starts;
  SegmentList run_starts;
  SegmentList run_ends;  // Each follows a run, perhaps at the row's end.
  SegmentList edges;
  SegmentList first_contacts;  // Of each run that has any.
  SegmentList further_contacts;
  SegmentList after_new_runs;  // The ends of the runs that have none.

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

  uint64_t starts_above_[max_tile_side / 64];  // A bit for each cell that starts a run.
  uint64_t row_ends_[max_segments / 64];       // A bit for each segment that follows a row.
  size_t count_;
  uint16_t col_[max_segments];
  uint16_t row_[max_segments];
  uint16_t run_[max_segments];
  uint16_t run_above_[max_segments];

  // They begin at 1. A row's first byte also comes just before it, so its first run makes no edge.
  uint8_t byte_[max_segments];
  uint8_t byte_above_[max_segments];
};

}  // namespace patchcensus::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
