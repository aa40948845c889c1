#include "label/true_sizes.h"

#include <utility>

namespace patchcensus {
namespace {

static_assert(max_tile_side * max_tile_side <= most_narrow_cells);

// To avoid branches on the cells, it also adds up sizes for no-data, and lengths for the faces
// between cells of one class. Nothing reads those.
class TrueSizePass {
 public:
  void measure(const ScannedTile& tile, const Ground& ground, std::vector<TrueSize>& sizes) {
    sizes.assign(tile.scan.labels, {});
    sums_ = sizes.data();
    for (int64_t y = 0; y < tile.rect.rows; ++y) {
      const int64_t row = tile.rect.row + y;
      list_runs(tile, y);
      add_runs(ground.area(row), ground.height(row), ground.width(row) + ground.width(row + 1));
      if (y > 0) add_level_faces(ground.width(row));
      above_.swap(runs_);
    }
  }

  // Leaves the table of lengths all zeros again.
  void report_edges(std::span<const uint8_t> bytes, const Palette& palette, Findings& findings) {
    for (const uint8_t a : bytes) {
      for (const uint8_t b : bytes) {
        const uint64_t length = std::exchange(lengths_[a * 256 + b], 0);
        if (length > 0) findings.add_edge(palette[a], palette[b], 0, false, length);
      }
    }
  }

 private:
  struct Run {
    uint16_t end_col;
    uint16_t byte;
    uint32_t slot;  // Its root label.
  };

  void list_runs(const ScannedTile& tile, int64_t y) {
    const Scan& scan = tile.scan;
    const uint8_t* const bytes = tile.cells.at(tile.rect.col, tile.rect.row + y);
    const uint32_t first = scan.first_run[y];
    runs_.resize(scan.first_run[y + 1] - first);
    auto end_col = static_cast<uint16_t>(tile.rect.cols);
    for (size_t i = runs_.size(); i-- > 0;) {
      const uint16_t col = scan.run_col[first + i];
      runs_[i] = {end_col, bytes[col], tile.root_of_label[scan.run_label[first + i]]};
      end_col = col;
    }
  }

  // As if each run stood alone.
  void add_runs(uint64_t area, uint64_t height, uint64_t both_widths) {
    Run before{0, runs_.front().byte, 0};
    for (const Run& run : runs_) {
      const uint64_t cells = run.end_col - before.end_col;
      sums_[run.slot].area += cells * area;
      sums_[run.slot].length += cells * both_widths + 2 * height;
      lengths_[before.byte * 256 + run.byte] += height;
      before = run;
    }
  }

  // Takes back what runs in contact have counted.
  void add_level_faces(uint64_t width) {
    const Run* a = above_.data();
    const Run* b = runs_.data();
    for (uint32_t col = 0, cols = runs_.back().end_col; col < cols;) {
      const uint32_t end_col = std::min(a->end_col, b->end_col);
      const uint64_t length = (end_col - col) * width;
      lengths_[a->byte * 256 + b->byte] += length;
      sums_[b->slot].length -= 2 * length * (a->byte == b->byte ? 1 : 0);
      a += a->end_col == end_col ? 1 : 0;
      b += b->end_col == end_col ? 1 : 0;
      col = end_col;
    }
  }

  std::vector<Run> above_;
  std::vector<Run> runs_;
  TrueSize* sums_ = nullptr;
  std::vector<uint64_t> lengths_ = std::vector<uint64_t>(256 * 256);  // As Scan::level_faces.
};

}  // namespace

void measure_true_sizes(const ScannedTile& tile, const Ground& ground, std::vector<TrueSize>& sizes,
                        Findings& findings) {
  thread_local TrueSizePass pass;
  pass.measure(tile, ground, sizes);
  pass.report_edges(tile.bytes_seen, tile.cells.palette, findings);
}

}  // namespace patchcensus
