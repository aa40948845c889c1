#include "label/scan.h"

#include <cstring>

#include "base/check.h"
#include "base/room.h"

// Highway compiles this file once for each instruction set, and picks one at run time.
#define HWY_WANT_AVX3_DL  // Ice Lake, Zen 4 and later, which it leaves out unless asked.
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "label/scan.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "label/segments-inl.h"

HWY_BEFORE_NAMESPACE();
namespace patchcensus::HWY_NAMESPACE {
namespace {

class Scanner {
 public:
  Scanner(Scan& scan, size_t cols) : scan_(scan), cols_(cols) {}

  void scan_rows(const Cells& cells, const Rect& tile, Connectivity rule) {
    Row rows[2];
    scan_.labels = 0;
    scan_.first_run.assign(1, 0);
    for (uint32_t y = 0; y < tile.rows; ++y) {
      Row& row = rows[y & 1];
      const Row& above = rows[~y & 1];
      row.cells = cells.at(tile.col, tile.row + y);
      row.first_run = scan_.first_run.back();
      make_room_for_row(row.first_run);
      find_runs(row);
      if (y == 0) {
        for (size_t run = 0; run < row.runs; ++run) give_label(scan_.labels++, row, y, run);
      } else {
        segments_.find(row, above, cols_, rule);
        count_edges();
        label_runs(row, above, y);
        note_joins(row, above);
      }
      add_up_runs(row);
      scan_.first_run.push_back(row.first_run + row.runs);
    }
    scan_.patches.reset(scan_.labels);
    for (size_t i = 0; i < joins_; ++i) scan_.patches.unite(scan_.joins[i].a, scan_.joins[i].b);
  }

 private:
  // Room for the worst that one row can do, so that the loops below check nothing.
  void make_room_for_row(size_t runs) {
    make_room(scan_.run_col, runs + cols_ + spare_items);
    make_room(scan_.run_label, runs + cols_);
    make_room(scan_.sums, scan_.labels + cols_);
    make_room(scan_.joins, joins_ + 3 * cols_ + 1);
  }

  void find_runs(Row& row) {
    const uint8_t* const cells = row.cells;
    uint16_t* const first = scan_.run_col.data() + row.first_run;
    uint16_t* out = first;
    for (size_t base = 0, cols = cols_; base < cols; base += 64) {
      uint64_t starts = ~equal_bits(cells + base, cells + base - 1) | uint64_t{base == 0};
      if (cols - base < 64) starts &= (uint64_t{1} << (cols - base)) - 1;
      row.starts[base / 64] = starts;
      out = append_places(starts, base, out);
    }
    *out = static_cast<uint16_t>(cols_);
    row.runs = static_cast<uint32_t>(out - first);
  }

  void count_edges() {
    uint32_t* const level_faces = scan_.level_faces.data();
    for (const size_t i : segments_.edges.all()) {
      level_faces[segments_.byte_above(i) * 256 + segments_.byte(i)] += segments_.faces(i);
    }
  }

  HWY_INLINE void give_label(uint32_t label, const Row& row, uint32_t y, size_t run) {
    const uint32_t col = scan_.run_col[row.first_run + run];
    scan_.run_label[row.first_run + run] = label;
    scan_.sums[label] = {.byte_and_first = uint32_t{row.cells[col]} << 24 | y << 12 | col};
  }

  void label_runs(const Row& row, const Row& above, uint32_t y) {
    uint32_t* const labels = scan_.run_label.data() + row.first_run;
    const uint32_t* const labels_above = scan_.run_label.data() + above.first_run;
    LabelSums* const sums = scan_.sums.data();
    // Backwards, so that a run's first contact has the last word.
    const auto contacts = segments_.contacts.all();
    for (size_t left = contacts.size(); left > 0; --left) {
      const size_t i = contacts[left - 1];
      const uint32_t label = labels_above[segments_.run_above(i)];
      labels[segments_.run(i)] = label;
      sums[label].contact_faces += segments_.faces(i);
    }
    uint32_t next = scan_.labels;
    for (const size_t i : segments_.after_new_runs.all()) {
      give_label(next++, row, y, segments_.run(i) - 1);
    }
    scan_.labels = next;
  }

  void note_joins(const Row& row, const Row& above) {
    const uint32_t* const labels = scan_.run_label.data() + row.first_run;
    const uint32_t* const labels_above = scan_.run_label.data() + above.first_run;
    Scan::Join* join = scan_.joins.data() + joins_;
    const auto note = [&](const SegmentList& list, size_t back, size_t back_above) HWY_ATTR {
      for (const size_t i : list.all()) {
        const uint32_t label = labels[segments_.run(i) - back];
        const uint32_t label_above = labels_above[segments_.run_above(i) - back_above];
        *join = {label, label_above};
        join += label != label_above;
      }
    };
    note(segments_.further_contacts, 0, 0);
    note(segments_.falling_corners, 0, 1);
    note(segments_.rising_corners, 1, 0);
    joins_ = join - scan_.joins.data();
  }

  void add_up_runs(const Row& row) {
    const uint16_t* const cols = scan_.run_col.data() + row.first_run;
    const uint8_t* const cells = row.cells;
    const uint32_t* const labels = scan_.run_label.data() + row.first_run;
    uint32_t* const upright_faces = scan_.upright_faces.data();
    LabelSums* const sums = scan_.sums.data();
    uint64_t col = cols[1];
    sums[labels[0]].runs_and_cells += LabelSums::one_run + col;
    for (size_t run = 1, runs = row.runs; run < runs; ++run) {
      uint16_t both_bytes = 0;
      std::memcpy(&both_bytes, cells + col - 1, sizeof both_bytes);
      upright_faces[both_bytes] += 1;
      const uint64_t end_col = cols[run + 1];
      sums[labels[run]].runs_and_cells += LabelSums::one_run + end_col - col;
      col = end_col;
    }
  }

  Scan& scan_;
  size_t cols_;
  size_t joins_ = 0;
  Segments segments_;
};

}  // namespace

void scan_on_target(const Cells& cells, const Rect& tile, Connectivity rule, Scan& scan) {
  Scanner(scan, tile.cols).scan_rows(cells, tile, rule);
}

}  // namespace patchcensus::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace patchcensus {

HWY_EXPORT(scan_on_target);  // NOLINT(readability-identifier-naming)

void scan_tile(const Cells& cells, const Rect& tile, Connectivity rule, Scan& scan) {
  CHECK(!tile.empty() && cells.rect().contains(tile) &&
            std::max(tile.cols, tile.rows) <= max_tile_side,
        "cannot scan the tile {} of {}", to_string(tile), to_string(cells.rect()));
  HWY_DYNAMIC_DISPATCH(scan_on_target)(cells, tile, rule, scan);
}

}  // namespace patchcensus
#endif
