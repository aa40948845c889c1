#include "label/scan.h"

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

template <bool OnGround>
class Scanner {
 public:
  explicit Scanner(Scan& scan) : scan_(scan) {}

  void scan_rows(const Cells& cells, const Rect& tile, Connectivity rule) {
    scan_.labels = 0;
    scan_.first_run.assign(tile.rows + 1, 0);
    for (uint32_t y = 0; y < tile.rows;) {
      const uint32_t first_y = y;
      segments_.clear();
      do {
        const uint8_t* const row = cells.at(tile.col, tile.row + y);
        segments_.add_row(row, y == 0 ? row : row - cells.rect().cols, tile.cols);
      } while (++y < tile.rows && first_y > 0 && !segments_.has_enough());
      segments_.sort(rule);
      label_rows(first_y);
    }
    scan_.patches.reset(scan_.labels);
    for (size_t i = 0; i < joins_; ++i) {
      scan_.patches.unite(scan_.patches.look_up(scan_.joins[i].a, scan_.joins[i].b));
    }
  }

 private:
  // Those of the segments, from row y on. The tile's first row comes alone.
  void label_rows(uint32_t y) {
    const uint32_t first_run = scan_.first_run[y];
    const size_t runs = segments_.run_starts.all().size();
    make_room_for(first_run, runs);
    uint32_t* const labels = &scan_.run_label[first_run];
    const Scan::RowSizes* const rows = OnGround ? &scan_.row_sizes[y] : nullptr;
    if (y == 0) {
      for (size_t run = 0; run < runs; ++run) labels[run] = new_label(y, run);
    } else {
      const uint32_t* const labels_above = &scan_.run_label[scan_.first_run[y - 1]];
      count_edges(rows);
      label_runs(y, labels_above, labels);
      note_joins(labels_above, labels);
    }
    add_up_runs(labels, &scan_.run_col[first_run], rows);
    for (const size_t i : segments_.row_starts.all()) {
      scan_.first_run[y++] = first_run + segments_.run(i);
    }
    scan_.first_run[y] = first_run + runs;
  }

  // So that the loops below check nothing.
  void make_room_for(size_t first_run, size_t runs) {
    make_room(scan_.run_col, first_run + runs);
    make_room(scan_.run_label, first_run + runs);
    make_room(scan_.sums, scan_.labels + runs);
    make_room(scan_.joins, joins_ + segments_.further_contacts.all().size() + 2 * runs);
  }

  void count_edges(const Scan::RowSizes* rows) {
    uint32_t* const level_faces = scan_.level_faces.data();
    uint64_t* const lengths = scan_.true_lengths.data();
    for (const size_t i : segments_.edges.all()) {
      const size_t pair = segments_.byte_above(i) * 256 + segments_.byte(i);
      const uint32_t faces = segments_.faces(i);
      if constexpr (OnGround) lengths[pair] += faces * rows[segments_.row(i)].width_above;
      level_faces[pair] += faces;
    }
  }

  HWY_INLINE uint32_t new_label(uint32_t y, size_t run) {
    const size_t i = segments_.run_starts.all()[run];
    const auto byte = static_cast<uint32_t>(segments_.byte(i));
    const auto row = static_cast<uint32_t>(y + segments_.row(i));
    scan_.sums[scan_.labels] = {.byte_and_first = byte << 24 | row << 12 | segments_.col(i)};
    contact_faces_[run] = 0;
    return scan_.labels++;
  }

  // A run above may be one of these runs, but it then has its label already.
  void label_runs(uint32_t y, const uint32_t* labels_above, uint32_t* labels) {
    for (const size_t i : segments_.after_new_runs.all()) {
      const size_t run = segments_.run(i - 1);
      labels[run] = new_label(y, run);
    }
    for (const size_t i : segments_.first_contacts.all()) {
      const size_t run = segments_.run(i);
      labels[run] = labels_above[segments_.run_above(i)];
      contact_faces_[run] = segments_.faces(i);
    }
  }

  // A further contact also has faces, which a corner has not.
  void note_joins(const uint32_t* labels_above, const uint32_t* labels) {
    Scan::Join* join = scan_.joins.data() + joins_;
    const auto note = [&](const SegmentList& list, size_t back, size_t back_above) HWY_ATTR {
      for (const size_t i : list.all()) {
        const uint32_t label = labels[segments_.run(i) - back];
        const uint32_t label_above = labels_above[segments_.run_above(i) - back_above];
        if (back + back_above == 0) contact_faces_[segments_.run(i)] += segments_.faces(i);
        *join = {label, label_above};
        join += label != label_above;
      }
    };
    note(segments_.further_contacts, 0, 0);
    note(segments_.falling_corners, 0, 1);
    note(segments_.rising_corners, 1, 0);
    joins_ = join - scan_.joins.data();
  }

  // To avoid branches on the cells, it also adds up sizes for no-data, and a length between the
  // first run of a row and itself. Nothing reads those.
  void add_up_runs(const uint32_t* labels, uint16_t* cols, const Scan::RowSizes* rows) {
    if constexpr (OnGround) make_room(scan_.true_sizes, scan_.labels);
    const auto starts = segments_.run_starts.all();
    const auto ends = segments_.run_ends.all();
    uint32_t* const upright_faces = scan_.upright_faces.data();
    LabelSums* const sums = scan_.sums.data();
    TrueSize* const sizes = scan_.true_sizes.data();
    uint64_t* const lengths = scan_.true_lengths.data();
    for (size_t run = 0; run < starts.size(); ++run) {
      const size_t pair = segments_.byte_and_last(starts[run]);
      const uint32_t col = segments_.col(starts[run]);
      const uint64_t cells = segments_.col(ends[run]) - col;
      const size_t label = labels[run];
      const uint32_t contacts = contact_faces_[run];
      if constexpr (OnGround) {
        const Scan::RowSizes row = rows[segments_.row(starts[run])];
        lengths[pair] += row.height;
        sizes[label].area += cells * row.area;
        sizes[label].length +=
            cells * row.both_widths + 2 * (row.height - contacts * row.width_above);
      }
      upright_faces[pair] += 1;
      cols[run] = static_cast<uint16_t>(col);
      sums[label].contact_faces += contacts;
      sums[label].runs_and_cells += LabelSums::one_run + cells;
    }
  }

  Scan& scan_;
  size_t joins_ = 0;
  Segments segments_;
  uint32_t contact_faces_[max_segments];  // Of each run of the segments.
};

}  // namespace

void scan_on_target(const Cells& cells, const Rect& tile, Connectivity rule, Scan& scan) {
  if (scan.row_sizes.empty()) return Scanner<false>(scan).scan_rows(cells, tile, rule);
  Scanner<true>(scan).scan_rows(cells, tile, rule);
}

}  // namespace patchcensus::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace patchcensus {

HWY_EXPORT(scan_on_target);  // NOLINT(readability-identifier-naming)

void scan_tile(const Cells& cells, const Rect& tile, Connectivity rule, Scan& scan,
               const Ground* ground) {
  CHECK(!tile.empty() && cells.rect().contains(tile) &&
            std::max(tile.cols, tile.rows) <= max_tile_side,
        "cannot scan the tile {} of {}", to_string(tile), to_string(cells.rect()));
  scan.row_sizes.clear();
  scan.true_sizes.clear();
  if (ground != nullptr) {
    scan.true_lengths.resize(scan.level_faces.size());
    uint64_t below = ground->width(tile.row);
    for (int64_t row = tile.row; row < tile.end_row(); ++row) {
      const uint64_t above = std::exchange(below, ground->width(row + 1));
      scan.row_sizes.push_back({ground->area(row), ground->height(row), above, above + below});
    }
  }
  HWY_DYNAMIC_DISPATCH(scan_on_target)(cells, tile, rule, scan);
}

}  // namespace patchcensus
#endif
