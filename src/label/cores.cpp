#include "label/cores.h"

#include <bit>

#include "grid/disjoint_sets.h"
#include "label/erode.h"

namespace patchcensus {
namespace {

// Core cells of two classes never touch, not even at a corner. So cores are the patches of a map
// of bits, which has far fewer runs than the map of classes, and a plain two-pass labeling will do.
class CoreFinder {
 public:
  Summary find(const Cells& cells, const Rect& tile, const Frame& frame) {
    const Rect near = intersect(grown(tile, frame.edge_depth), cells.rect());
    if (frame.edge_circle.radius_m > 0) {
      erode_by_circle(cells, near, frame.edge_circle, frame.edge_depth, tile, bits_);
    } else {
      erode(cells, near, frame.edge_depth, bits_);
    }
    runs_.clear();
    first_run_.assign(1, 0);
    for (int64_t row = tile.row; row < tile.end_row(); ++row) list_runs(cells, tile, row);
    sets_.reset(runs_.size());
    for (int64_t y = 1; y < tile.rows; ++y) join_to_row_above(y, frame.rule);

    Summary cores{.rect = tile};
    for (int64_t y = 0; y < tile.rows; ++y) add_up_row(y, cells, frame, cores);
    trace_row(0, tile, cores.rims[north]);
    trace_row(tile.rows - 1, tile, cores.rims[south]);
    for (int64_t y = 0; y < tile.rows; ++y) trace_ends(y, cores);
    return cores;
  }

 private:
  struct Run {
    int64_t col = 0;
    int64_t end_col = 0;
    uint32_t contact_faces = 0;  // With the row above.
    uint32_t core = 0;
  };

  // A run starts or ends wherever a bit differs from the one before it. The last bit of a row is
  // always clear, so every run ends.
  void list_runs(const Cells& cells, const Rect& tile, int64_t row) {
    const uint64_t* const words = bits_.row(row);
    uint64_t last_bit = 0;
    int64_t start = 0;
    for (size_t i = 0; i < bits_.words_per_row; last_bit = words[i++] >> 63) {
      for (uint64_t changes = words[i] ^ (words[i] << 1 | last_bit); changes != 0;
           changes &= changes - 1) {
        const int bit = std::countr_zero(changes);
        const int64_t col = bits_.rect.col + static_cast<int64_t>(64 * i) + bit;
        if ((words[i] >> bit & 1) != 0) {
          start = col;
          continue;
        }
        const Run run{std::max(start, tile.col), std::min(col, tile.end_col())};
        if (run.col < run.end_col && cells.code_at(start, row) != no_data) runs_.push_back(run);
      }
    }
    first_run_.push_back(static_cast<uint32_t>(runs_.size()));
  }

  void join_to_row_above(int64_t y, Connectivity rule) {
    const int64_t least_overlap = rule == Connectivity::eight ? 0 : 1;
    for (uint32_t above = first_run_[y - 1], here = first_run_[y];
         above < first_run_[y] && here < first_run_[y + 1];) {
      const Run& a = runs_[above];
      Run& b = runs_[here];
      const int64_t overlap = std::min(a.end_col, b.end_col) - std::max(a.col, b.col);
      if (overlap >= least_overlap) {
        sets_.unite(above, here);
        b.contact_faces += overlap;
      }
      ++(a.end_col < b.end_col ? above : here);
    }
  }

  void add_up_row(int64_t y, const Cells& cells, const Frame& frame, Summary& cores) {
    const int64_t row = cores.rect.row + y;
    for (uint32_t i = first_run_[y]; i < first_run_[y + 1]; ++i) {
      Run& run = runs_[i];
      if (sets_.parent(i) == i) {
        run.core = static_cast<uint32_t>(cores.open.size());
        cores.open.push_back(
            {.first = place_of(run.col, row), .code = cells.code_at(run.col, row)});
      } else {
        run.core = runs_[sets_.parent(i)].core;
      }
      Patch& core = cores.open[run.core];
      const auto length = static_cast<uint64_t>(run.end_col - run.col);
      core.area_cells += length;
      core.upright_faces += 2;
      core.perimeter_faces += 2 * (1 + length - run.contact_faces);
      if (const Ground* ground = frame.ground) {
        core.ground_area += length * ground->area(row);
        core.ground_length += 2 * ground->height(row) + length * ground->width(row + 1) +
                              (length - 2 * Uint128{run.contact_faces}) * ground->width(row);
      }
    }
  }

  void trace_row(int64_t y, const Rect& tile, Rim& rim) const {
    int64_t col = tile.col;
    const auto trace_up_to = [&](int64_t end_col, uint32_t core) {
      if (end_col > col) extend(rim, {static_cast<uint32_t>(end_col - col), core});
      col = end_col;
    };
    for (uint32_t i = first_run_[y]; i < first_run_[y + 1]; ++i) {
      trace_up_to(runs_[i].col, no_patch);
      trace_up_to(runs_[i].end_col, runs_[i].core);
    }
    trace_up_to(tile.end_col(), no_patch);
  }

  void trace_ends(int64_t y, Summary& cores) const {
    const uint32_t first = first_run_[y];
    const uint32_t end = first_run_[y + 1];
    const bool at_west = first < end && runs_[first].col == cores.rect.col;
    const bool at_east = first < end && runs_[end - 1].end_col == cores.rect.end_col();
    extend(cores.rims[west], {1, at_west ? runs_[first].core : no_patch});
    extend(cores.rims[east], {1, at_east ? runs_[end - 1].core : no_patch});
  }

  CellBits bits_;
  std::vector<Run> runs_;
  std::vector<uint32_t> first_run_;  // For each row, and one past the last.
  DisjointSets sets_;                // Of runs.
};

}  // namespace

Summary find_cores(const Cells& cells, const Rect& tile, const Frame& frame) {
  thread_local CoreFinder finder;
  return finder.find(cells, tile, frame);
}

}  // namespace patchcensus
