#include "index/chips/scan_chip.h"

#include "index/chips/chip_true_sizes.h"

// Highway compiles this file once for each instruction set, and picks one at run time.
#define HWY_WANT_AVX3_DL
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "index/chips/scan_chip.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "label/masks-inl.h"

HWY_BEFORE_NAMESPACE();
namespace patchcensus::HWY_NAMESPACE {
namespace {

// Some of a chip's cells. It is left uninitialized.
class CellList {
 public:
  HWY_INLINE void add(uint64_t bits, size_t y) { end_ = append_places(bits, y * chip_side, end_); }
  [[nodiscard]] HWY_INLINE std::span<const uint16_t> all() const { return {cells_, end_}; }

 private:
  uint16_t cells_[ChipScan::room];
  uint16_t* end_ = cells_;
};

// The same for cells so rare that most rows have none. It keeps the rows that do, as they are.
class RareCells {
 public:
  HWY_INLINE void add(uint64_t bits, size_t y) {
    bits_[rows_] = bits;
    first_cell_[rows_] = y * chip_side;
    rows_ += bits != 0;
  }
  HWY_INLINE void take_each(auto take) {
    for (size_t i = 0; i < rows_;) {
      const uint64_t bits = bits_[i];
      take(first_cell_[i] + std::countr_zero(bits));
      bits_[i] = bits & (bits - 1);
      i += bits_[i] == 0;
    }
  }

 private:
  uint64_t bits_[chip_side];
  uint32_t first_cell_[chip_side];
  size_t rows_ = 0;
};

// Each cell here begins a stretch in which neither its row nor the one above starts another run.
struct Segments {
  CellList edges;
  RareCells further_contacts;  // All but the first of each run.

  // A corner joins something new only where both rows start a run in the same column.
  RareCells falling_corners;
  RareCells rising_corners;
};

void find_runs(ChipScan& scan, Connectivity rule, Segments& segments) {
  uint16_t* run = scan.run_cell.data();
  uint64_t above = 0;
  for (size_t y = 0; y < chip_side; ++y) {
    const uint8_t* const row = scan.cells() + y * chip_side;
    const uint64_t starts = ~equal_bits(row, row - 1) | 1;
    scan.starts[y] = starts;
    scan.first_run[y] = static_cast<uint16_t>(run - scan.run_cell.data());
    run = append_places(starts, y * chip_side, run);
    if (y > 0) {
      const uint64_t alike = scan.alike[y] = equal_bits(row, row - chip_side);
      const uint64_t cuts = starts | above;
      const uint64_t contacts = alike & cuts;
      segments.edges.add(~alike & cuts, y);
      segments.further_contacts.add(MarkMover().move_on(contacts, ~contacts & ~starts) & ~starts,
                                    y);
    }
    if (y > 0 && rule == Connectivity::eight) {
      const uint64_t both = starts & above & ~uint64_t{1};
      segments.falling_corners.add(both & equal_bits(row, row - chip_side - 1), y);
      segments.rising_corners.add(both & equal_bits(row - 1, row - chip_side), y);
    }
    above = starts;
  }
  *run = chip_cells;
  scan.first_run.back() = static_cast<uint16_t>(run - scan.run_cell.data());
}

// A run inherits the label of the first that it touches above. Returns the number of labels.
uint32_t label_runs(ChipScan& scan, Pieces& pieces) {
  const uint8_t* const cells = scan.cells();
  uint16_t* const labels = scan.run_label.data();
  Pieces::Faces* const table = pieces.faces.data();
  const size_t classes = pieces.classes;
  std::fill_n(scan.label_sums.begin(), scan.run_count(), 0);
  uint32_t next = 0;
  for (size_t run = 0, runs = scan.run_count(); run < runs; ++run) {
    const size_t cell = scan.run_cell[run];
    const uint64_t length = scan.run_cell[run + 1] - cell;
    const uint64_t contacts = scan.contacts_of(cell, length);
    const size_t above = scan.run_at((cell + std::countr_zero(contacts) - chip_side) % chip_cells);
    const uint32_t is_new = contacts == 0;
    scan.label_cell[next] = static_cast<uint16_t>(cell);
    const uint32_t label = labels[above] ^ ((labels[above] ^ next) & (0 - is_new));
    labels[run] = static_cast<uint16_t>(label);
    next += is_new;
    scan.label_sums[label] += length | uint64_t(std::popcount(contacts)) << 16 | uint64_t{1} << 32;
    table[cells[cell] * classes + cells[cell - (cell % chip_side != 0)]].upright += 1;
  }
  return next;
}

// A run has one pair of upright faces, and a pair of level ones for each cell, less those in
// contact.
void add_pieces(const ChipScan& scan, uint32_t labels, const ChipPlace place, Pieces& pieces) {
  ChipPiece* const sums = &pieces.sums[pieces.count];
  uint16_t* const class_number = &pieces.class_number[pieces.count];
  for (size_t label = 0; label < labels; ++label) {
    const uint64_t counts = scan.label_sums[label];
    const auto cells = static_cast<uint16_t>(counts);
    const auto contacts = static_cast<uint16_t>(counts >> 16);
    const auto runs = static_cast<uint32_t>(counts >> 32);
    sums[label] = {place.first_at(scan.label_cell[label]), cells, runs + cells - contacts, runs};
    class_number[label] = scan.cells()[scan.label_cell[label]];
  }
}

void count_level_edges(const ChipScan& scan, const CellList& edges, const StripGround* ground,
                       Pieces& pieces) {
  const uint8_t* const cells = scan.cells();
  Pieces::Faces* const table = pieces.faces.data();
  const size_t classes = pieces.classes;
  for (const size_t cell : edges.all()) {
    Pieces::Faces& between = table[cells[cell - chip_side] * classes + cells[cell]];
    const uint32_t faces = scan.segment_length(cell);
    between.level += faces;
    if (ground != nullptr) between.length += faces * ground->width[cell / chip_side];
  }
}

void note_joins(const ChipScan& scan, Segments& segments, Pieces& pieces) {
  const auto base = static_cast<uint32_t>(pieces.count);
  Pieces::Join* join = &pieces.joins[pieces.join_count];
  const auto note = [&](RareCells& list, size_t back, size_t back_above) HWY_ATTR {
    list.take_each([&](size_t cell) HWY_ATTR {
      const uint32_t label = scan.run_label[scan.run_at(cell) - back];
      const uint32_t label_above = scan.run_label[scan.run_at(cell - chip_side) - back_above];
      *join = {base + label, base + label_above};
      join += label != label_above;
    });
  };
  note(segments.further_contacts, 0, 0);
  note(segments.falling_corners, 0, 1);
  note(segments.rising_corners, 1, 0);
  pieces.join_count = join - pieces.joins.data();
}

void trace_row(const ChipScan& scan, size_t y, ChipRim& rim) {
  rim.starts = scan.starts[y];
  std::copy_n(&scan.run_label[scan.first_run[y]], chip_side, rim.numbers.begin());
}

// `runs` has the run of each row, plus `shift`.
void trace_column(const ChipScan& scan, const uint16_t* runs, size_t shift, ChipRim& rim) {
  uint64_t starts = 0;
  uint32_t last = UINT32_MAX;
  uint16_t* out = rim.numbers.data();
  for (size_t y = 0; y < chip_side; ++y) {
    const uint16_t label = scan.run_label[runs[y] - shift];
    const uint64_t is_new = label != last;
    *out = label;
    out += is_new;
    starts |= is_new << y;
    last = label;
  }
  rim.starts = starts;
}

void blank_outside(const ChipMask& mask, uint8_t* cells) {
  const hn::CappedTag<uint8_t, chip_side> d;
  for (const uint64_t row : mask) {
    for (size_t i = 0; i < chip_side; i += hn::Lanes(d), cells += hn::Lanes(d)) {
      const uint64_t bits = row >> i;
      const auto inside = hn::LoadMaskBits(d, reinterpret_cast<const uint8_t*>(&bits));
      hn::StoreU(hn::IfThenElseZero(inside, hn::LoadU(d, cells)), d, cells);
    }
  }
}

}  // namespace

bool unpack_on_target(const Chip& chip, const ClassNumbers& numbers, const ChipMask& mask,
                      ChipScan& scan) {
  const hn::CappedTag<uint8_t, chip_side> d;
  ClassNumbers own{};
  for (size_t i = 0; i < chip.classes.size(); ++i) own[i] = numbers[chip.classes[i]];
  uint8_t* const cells = scan.cells();
  if (chip.classes.size() == 1) {
    std::fill_n(cells, chip_cells, own[0]);
  } else {
    const Unaligned<uint8_t> runs = chip.runs;
    const int bits = length_bits(chip.classes.size());
    size_t at = 0;
    for (size_t run = 0; run < runs.size() && at < chip_cells; ++run) {
      const uint32_t byte = runs[run];
      const auto many = hn::Set(d, own[byte >> bits]);
      for (size_t i = 0; i < chip_side; i += hn::Lanes(d)) hn::StoreU(many, d, cells + at + i);
      at += (byte & ((1U << bits) - 1)) + 1;
    }
    if (at != chip_cells) return false;
  }
  blank_outside(mask, cells);
  return true;
}

void scan_chip_on_target(ChipScan& scan, const ChipPlace& place, Connectivity rule, Pieces& pieces,
                         ChipRims& rims) {
  pieces.expect_chip();
  Segments segments;
  find_runs(scan, rule, segments);
  const uint32_t labels = label_runs(scan, pieces);
  add_pieces(scan, labels, place, pieces);
  count_level_edges(scan, segments.edges, place.ground, pieces);
  note_joins(scan, segments, pieces);
  if (place.ground != nullptr) add_chip_true_sizes(scan, labels, *place.ground, pieces);
  trace_row(scan, 0, rims[north]);
  trace_row(scan, chip_side - 1, rims[south]);
  trace_column(scan, scan.first_run.data(), 0, rims[west]);
  trace_column(scan, scan.first_run.data() + 1, 1, rims[east]);
  for (ChipRim& rim : rims) {
    rim.base = static_cast<uint32_t>(pieces.count);
    rim.most = labels - 1;
  }
  pieces.count += labels;
}

}  // namespace patchcensus::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace patchcensus {

HWY_EXPORT(unpack_on_target);     // NOLINT(readability-identifier-naming)
HWY_EXPORT(scan_chip_on_target);  // NOLINT(readability-identifier-naming)

bool unpack_chip(const Chip& chip, const ClassNumbers& numbers, const ChipMask& mask,
                 ChipScan& scan) {
  return HWY_DYNAMIC_DISPATCH(unpack_on_target)(chip, numbers, mask, scan);
}

void scan_chip(ChipScan& scan, const ChipPlace& place, Connectivity rule, Pieces& pieces,
               ChipRims& rims) {
  HWY_DYNAMIC_DISPATCH(scan_chip_on_target)(scan, place, rule, pieces, rims);
}

}  // namespace patchcensus
#endif
