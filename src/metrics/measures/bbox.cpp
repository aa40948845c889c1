// A patch's bounding box, in the map's coordinates.
#include "metrics/measure_of.h"

namespace patchcensus {
namespace {

struct BoundingBox {
  const MeasureContext& job;

  // The axes may run either way, so any corner may be the extreme one.
  void finish(const FinishedPatch& patch, std::span<double> values) const {
    const Rect& box = patch.facts.box;
    for (const int64_t col : {box.col, box.end_col()}) {
      for (const int64_t row : {box.row, box.end_row()}) {
        const auto corner =
            transformed(job.map.transform, static_cast<double>(col), static_cast<double>(row));
        for (const size_t axis : {0, 1}) {
          values[axis] = std::fmin(values[axis], corner[axis]);
          values[axis + 2] = std::fmax(values[axis + 2], corner[axis]);
        }
      }
    }
  }
};

// On a rotated map, the corners of the box in rows and columns may lie far from the patch.
struct RotatedBoundingBox {
  const MeasureContext& job;

  struct Corner {
    int64_t col = 0;
    int64_t row = 0;
    auto fields() { return std::tie(col, row); }
  };
  struct State {
    std::vector<Corner> extremes;  // One for each column of the table, or none.
    auto fields() { return std::tie(extremes); }
  };
  static constexpr size_t sides = 4;

  // In whole numbers, so that no tiling changes which corner wins.
  std::array<Corner, 2> axes{direction_of(job.map.transform[1], job.map.transform[2]),
                             direction_of(job.map.transform[4], job.map.transform[5])};

  static Corner direction_of(double per_col, double per_row) {
    const double length = std::hypot(per_col, per_row);
    return {std::llrint(per_col / length * 0x1p60), std::llrint(per_row / length * 0x1p60)};
  }

  void add(State& state, Corner corner) const {
    state.extremes.resize(sides, corner);
    for (size_t side = 0; side < sides; ++side) {
      const auto place = [&axis = axes[side % 2]](const Corner& each) {
        return std::tuple(Int128{axis.col} * each.col + Int128{axis.row} * each.row, each.row,
                          each.col);
      };
      Corner& best = state.extremes[side];
      if (side < 2 ? place(corner) < place(best) : place(corner) > place(best)) best = corner;
    }
  }
  void add_run(State& state, int64_t row, int64_t col, int64_t end_col) const {
    for (const int64_t x : {col, end_col}) {
      for (const int64_t y : {row, row + 1}) add(state, {x, y});
    }
  }

  [[nodiscard]] State of(const PatchPiece& piece) const {
    State state;
    for (const CellRun& run : piece.runs) add_run(state, run.row, run.col, run.end_col);
    return state;
  }
  [[nodiscard]] State plainly(const PlainPatch& patch) const {
    State state;
    for (const auto& [col, row] : patch.cells) add_run(state, row, col, col + 1);
    return state;
  }
  void combine(State& state, const State& other) const {
    for (const Corner& corner : other.extremes) add(state, corner);
  }
  static void shift(State& state, int64_t cols) {
    for (Corner& corner : state.extremes) corner.col += cols;
  }
  [[nodiscard]] bool is_sound(const State& state) const {
    return state.extremes.size() <= sides && std::ranges::all_of(state.extremes, [&](Corner each) {
             return job.could_be_a_corner(each.col, each.row);
           });
  }
  void finish(const State& state, const FinishedPatch& /*patch*/, std::span<double> values) const {
    for (size_t side = 0; side < state.extremes.size(); ++side) {
      const auto [col, row] = state.extremes[side];
      values[side] = transformed(job.map.transform, static_cast<double>(col),
                                 static_cast<double>(row))[side % 2];
    }
  }
};

std::unique_ptr<Measure> make_bounding_box(const MeasureContext& job) {
  const Geotransform& t = job.map.transform;
  const bool is_rotated = (t[1] != 0 && t[2] != 0) || (t[4] != 0 && t[5] != 0);
  return is_rotated ? make_measure<RotatedBoundingBox>(job) : make_measure<BoundingBox>(job);
}

}  // namespace

std::vector<MeasureKind> bbox_measures() {
  return {{.name = "bbox",
           .columns = {"xmin", "ymin", "xmax", "ymax"},
           .title = "bounding box",
           .definition = "the box round a patch's cells, in the map's coordinates",
           .has_statistics = false,
           .needs = {.cells = true},
           .make = make_bounding_box}};
}

}  // namespace patchcensus
