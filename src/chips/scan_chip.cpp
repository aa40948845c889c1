#include "chips/scan_chip.h"

#include "chips/weigh_chip.h"

// Highway compiles this file once for each instruction set, and picks one at run time.
#define HWY_WANT_AVX3_DL
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "chips/scan_chip.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "label/masks-inl.h"

HWY_BEFORE_NAMESPACE();
namespace patchcensus::HWY_NAMESPACE {
namespace {

void find_runs(ChipScan& scan) {
  uint16_t* run = scan.run_cell.data();
  uint16_t* cut = scan.cuts.data();
  uint64_t above = 0;
  for (size_t y = 0; y < chip_side; ++y) {
    const uint8_t* const row = scan.cells() + y * chip_side;
    const uint64_t starts = ~equal_bits(row, row - 1) | 1;
    scan.starts[y] = starts;
    scan.first_run[y] = static_cast<uint16_t>(run - scan.run_cell.data());
    run = append_places(starts, y * chip_side, run);
    if (y > 0) cut = append_places(starts | above, y * chip_side, cut);
    above = starts;
  }
  *run = *cut = chip_cells;
  scan.first_run.back() = static_cast<uint16_t>(run - scan.run_cell.data());
  scan.cut_count = cut - scan.cuts.data();
}

// Each run notes the last one of its class that it touches above, or else itself. The others that
// it touches are joins, still of runs. Returns their end.
Pieces::Join* find_contacts(ChipScan& scan, Pieces& pieces, Pieces::Join* join) {
  const uint8_t* const cells = scan.cells();
  const uint16_t* const run_cell = scan.run_cell.data();
  ChipScan::Contact* const contacts = scan.contacts.data();
  Pieces::Faces* const table = pieces.faces.data();
  const size_t classes = pieces.classes;
  for (size_t run = 0, runs = scan.run_count(); run < runs; ++run) {
    contacts[run] = {static_cast<uint16_t>(run), 0};
  }
  ChipScan::Contact* const unwanted = &scan.contacts.back();
  uint32_t run = scan.first_run[1] - 1;
  uint32_t run_above = UINT32_MAX;
  uint32_t last_run = 0;
  uint32_t last_above = 0;
  uint32_t faces_so_far = 0;
  for (const uint16_t *cut = scan.cuts.data(), *end = cut + scan.cut_count; cut < end; ++cut) {
    const uint32_t cell = *cut;
    const uint32_t faces = cut[1] - cell;
    run += run_cell[run + 1] == cell;
    run_above += run_cell[run_above + 1] + chip_side == cell;
    const uint32_t own = cells[cell];
    const uint32_t above = cells[cell - chip_side];
    table[above * classes + own].level += faces;
    const bool touches = own == above;
    const bool again = run == last_run;
    *join = {last_above, run_above};
    join += touches & again;
    faces_so_far = (again ? faces_so_far : 0) + (touches ? faces : 0);
    *(touches ? contacts + run : unwanted) = {static_cast<uint16_t>(run_above),
                                              static_cast<uint16_t>(faces_so_far)};
    last_run = touches ? run : last_run;
    last_above = touches ? run_above : last_above;
  }
  return join;
}

// A corner joins something new only where both rows start a run in the same column.
Pieces::Join* join_corners(const ChipScan& scan, Pieces::Join* join) {
  for (size_t y = 1; y < chip_side; ++y) {
    const uint64_t both = scan.starts[y] & scan.starts[y - 1] & ~uint64_t{1};
    const uint8_t* const row = scan.cells() + y * chip_side;
    const uint64_t falling = both & equal_bits(row, row - chip_side - 1);
    const uint64_t rising = both & equal_bits(row - 1, row - chip_side);
    for (uint64_t bits = falling | rising; bits != 0; bits &= bits - 1) {
      const uint64_t bit = bits & (0 - bits);
      const auto run_in = [&](size_t line) -> uint32_t {
        return scan.first_run[line] + hwy::PopCount(scan.starts[line] & (bit - 1));
      };
      *join = {run_in(y), run_in(y - 1) - 1};
      join += (falling & bit) != 0;
      *join = {run_in(y) - 1, run_in(y - 1)};
      join += (rising & bit) != 0;
    }
  }
  return join;
}

// Returns the number of labels. A run has one pair of upright faces, and a pair of level ones for
// each cell, less those in contact.
uint32_t add_up_runs(ChipScan& scan, const ChipPlace place, Pieces& pieces) {
  const uint8_t* const cells = scan.cells();
  uint16_t* const labels = scan.run_label.data();
  Piece* const sums = &pieces.sums[pieces.count];
  Pieces::Faces* const table = pieces.faces.data();
  const size_t classes = pieces.classes;
  uint32_t next = 0;
  for (size_t run = 0, runs = scan.run_count(); run < runs; ++run) {
    const uint32_t cell = scan.run_cell[run];
    const uint32_t length = scan.run_cell[run + 1] - cell;
    const ChipScan::Contact contact = scan.contacts[run];
    sums[next] = {.first = cell};
    labels[run] = static_cast<uint16_t>(next);
    const uint16_t label = labels[run] = labels[contact.run_above];
    next += contact.faces == 0;
    sums[label].cells += length;
    sums[label].half_faces += 1 + length - contact.faces;
    sums[label].half_upright_faces += 1;
    table[cells[cell] * classes + cells[cell - (cell % chip_side != 0)]].upright += 1;
  }
  for (uint32_t label = 0; label < next; ++label) {
    pieces.class_number[pieces.count + label] = cells[sums[label].first];
    sums[label].first = place.first_at(sums[label].first);
  }
  return next;
}

void join_labels(const ChipScan& scan, const Pieces::Join* end, Pieces& pieces) {
  const auto base = static_cast<uint32_t>(pieces.count);
  Pieces::Join* kept = &pieces.joins[pieces.join_count];
  for (const Pieces::Join* runs = kept; runs < end; ++runs) {
    *kept = {base + scan.run_label[runs->a], base + scan.run_label[runs->b]};
    kept += kept->a != kept->b;
  }
  pieces.join_count = kept - pieces.joins.data();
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
  find_runs(scan);
  Pieces::Join* joins_end = find_contacts(scan, pieces, &pieces.joins[pieces.join_count]);
  if (rule == Connectivity::eight) joins_end = join_corners(scan, joins_end);
  const uint32_t labels = add_up_runs(scan, place, pieces);
  join_labels(scan, joins_end, pieces);
  if (place.ground != nullptr) weigh_chip(scan, labels, *place.ground, pieces);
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
