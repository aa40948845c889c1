#include "analyses/focal/focal_pass.h"

#include <bit>

#include "analyses/moving_window.h"
#include "analyses/named_classes.h"

namespace patchcensus {
namespace {

// A block is the least that a task can take. So with a stride, blocks shrink until they span no
// more than this many of the map's cells, as far as TIFF allows.
constexpr int64_t block_span_cells = 2048;

struct FocalTotals {
  uint64_t cells = 0;  // That have a value.
  float least = INFINITY;
  float most = -INFINITY;
  ClassesSeen seen;

  void add_values(const FocalValues& values) {
    for (const float value : values) {
      if (std::isnan(value)) continue;
      ++cells;
      least = std::min(least, value);
      most = std::max(most, value);
    }
  }
  void add(const FocalTotals& other) {
    cells += other.cells;
    least = std::min(least, other.least);
    most = std::max(most, other.most);
    seen.add(other.seen);
  }
  void write(Writer& out) const {
    out.number(cells);
    for (const float end : {least, most}) out.number(std::bit_cast<uint32_t>(end));
    seen.write(out);
  }
  static FocalTotals read(Reader& in) {
    const auto end = [&] { return std::bit_cast<float>(static_cast<uint32_t>(in.number())); };
    return {in.number(), end(), end(), ClassesSeen::read(in)};
  }
};

Result<> write_if_wanted(Outputs& outputs, const auto& part) {
  return outputs.wants(focal_output) ? outputs.write(focal_output, part) : Result<>();
}

Cells cut_out(const Cells& cells, const Rect& rect) {
  Cells part;
  part.reset(rect);
  part.palette = cells.palette;
  for (int64_t row = rect.row; row < rect.end_row(); ++row) {
    std::copy_n(cells.at(rect.col, row), rect.cols, part.at(rect.col, row));
  }
  return part;
}

Rect coarse_bounds(const Rect& bounds, int64_t stride) {
  const Rect middles = middles_in(bounds, stride);
  return {0, 0, divide_up(middles.cols, stride), divide_up(middles.rows, stride)};
}

int64_t coarse_block_side(int64_t usual_side, int64_t stride) {
  const auto fitting = static_cast<int64_t>(std::bit_floor<uint64_t>(block_span_cells / stride));
  return std::clamp(fitting, least_block_side, usual_side);
}

std::set<Code> named_classes(const FocalQuestion& asked) {
  return asked.code ? std::set{*asked.code} : std::set<Code>();
}

Result<Json> result_of(const Inputs& inputs, const FocalQuestion& asked,
                       const FocalTotals& totals) {
  const auto end = [&](float value) { return totals.cells > 0 ? Json(value) : Json(); };
  Json result{{"values",
               {{"metric", asked.metric->name},
                {"unit", asked.metric->unit},
                {"cells", totals.cells},
                {"least", end(totals.least)},
                {"most", end(totals.most)}}}};
  TRY(warn_of_absent_classes(inputs, named_classes(asked), totals.seen, result));
  return result;
}

class FocalPass final : public TilePass<FocalTotals> {
 public:
  FocalPass(Inputs inputs, const FocalQuestion& asked, Cost cost)
      : TilePass(std::move(inputs), cost),
        asked_(asked),
        layout_(focal_layout(inputs_, asked.stride)),
        weight_(static_cast<double>(cost.per_cell)) {}

  [[nodiscard]] WorkArea work_area(const PlanSettings& plan) const override {
    return asked_.stride == 1 ? TilePass::work_area(plan)
                              : coarse_work_area(layout_, asked_.stride, weight_);
  }

  [[nodiscard]] LocalCuts local_cuts(int threads) const override {
    LocalCuts cuts = TilePass::local_cuts(threads);
    cuts.leaf_cells /= asked_.stride * asked_.stride;
    return cuts;
  }

 private:
  [[nodiscard]] Rect bounds() const override { return layout_.bounds; }

  // The cells of the raster that are computed from one read of the map. A cell is slow, so unless
  // the margin would outweigh it, that is a quarter of a usual tile. Threads then end together.
  [[nodiscard]] Shape piece_shape() const {
    const Shape usual = TilePass::tile_shape();
    const int64_t parts = usual.cols == usual.rows && 8 * asked_.side() <= usual.cols ? 2 : 1;
    return asked_.windows_in({0, 0, usual.cols / parts, usual.rows / parts});
  }

  [[nodiscard]] Shape tile_shape() const override {
    const int64_t block = layout_.block_side;
    const Shape piece = piece_shape();
    return {divide_up(piece.cols, block) * block, divide_up(piece.rows, block) * block};
  }

  // The cells of the map that those of the raster stand for. The last row and column take the rest.
  [[nodiscard]] Rect cells_under(const Rect& piece) const {
    const Rect map = inputs_.frame().bounds;
    const Rect& all = layout_.bounds;
    const int64_t col = map.col + (piece.col - all.col) * asked_.stride;
    const int64_t row = map.row + (piece.row - all.row) * asked_.stride;
    return {col, row,
            piece.end_col() == all.end_col() ? map.end_col() - col : piece.cols * asked_.stride,
            piece.end_row() == all.end_row() ? map.end_row() - row : piece.rows * asked_.stride};
  }

  [[nodiscard]] bool is_blank(const Rect& rect) const {
    const auto stored = inputs_.map->uniform_code(rect);
    return stored && reclassed(inputs_.job.reclass, *stored) == no_data;
  }

  Result<> visit(const Rect& tile, FocalTotals& totals, Outputs& outputs,
                 const TileProgress& progress) const override {
    if (is_blank(cells_under(tile))) {
      return write_if_wanted(outputs, compress_uniform(tile, undefined, layout_));
    }
    if (asked_.stride == 1) return visit_each_cell(tile, totals, outputs, progress);
    Canvas<float> canvas{tile, FocalValues(tile.cell_count())};
    for (const Rect& piece : tiles_from_corner(tile, piece_shape())) {
      TRY_ASSIGN(const FocalValues values, values_of(cells_under(piece), totals.seen, progress));
      for (int64_t y = 0; y < piece.rows; ++y) {
        std::copy_n(&values[y * piece.cols], piece.cols,
                    &canvas.values[(piece.row - tile.row + y) * tile.cols + piece.col - tile.col]);
      }
    }
    totals.add_values(canvas.values);
    return write_if_wanted(outputs, canvas);
  }

  // A tile of a file in strips is very wide. It is read once, but its values, which take four times
  // the room, are computed and written a part at a time.
  Result<> visit_each_cell(const Rect& tile, FocalTotals& totals, Outputs& outputs,
                           const TileProgress& progress) const {
    Cells near;
    TRY(read_surroundings(inputs_, tile, asked_.reach, near));
    totals.seen.look_for(named_classes(asked_), near, tile);
    for (const Rect& part : tiles_from_corner(tile, {4 * layout_.block_side, tile.rows})) {
      Canvas<float> canvas{part};
      TRY_ASSIGN(canvas.values, slide(part, cut_out(near, grown(part, asked_.reach)), progress));
      totals.add_values(canvas.values);
      TRY(write_if_wanted(outputs, canvas));
    }
    return {};
  }

  Result<FocalValues> values_of(const Rect& rect, ClassesSeen& seen,
                                const TileProgress& progress) const {
    const Rect middles = middles_in(rect, asked_.stride);
    Cells near;
    if (asked_.code && asked_.stride > 1 && !seen.codes.contains(*asked_.code)) {
      TRY(read_surroundings(inputs_, rect, 0, near));  // The windows may leave some cells out.
      seen.look_for(named_classes(asked_), near, rect);
    }
    TRY(read_surroundings(inputs_, middles, asked_.reach, near));
    seen.look_for(named_classes(asked_), near, middles);
    return slide(middles, std::move(near), progress);
  }

  Result<FocalValues> slide(const Rect& middles, Cells near, const TileProgress& progress) const {
    const auto method = asked_.counts == Counts::patches ? slide_patches : slide_counts;
    return method(inputs_, asked_, middles, std::move(near), progress);
  }

  [[nodiscard]] Result<Json> report(const FocalTotals& totals) const override {
    return result_of(inputs_, asked_, totals);
  }

  FocalQuestion asked_;
  RasterLayout layout_;
  double weight_;
};

}  // namespace

Result<> check_focal_size(const Rect& bounds, int64_t stride) {
  return check_raster_size(coarse_bounds(bounds, stride),
                           coarse_block_side(raster_block_side, stride));
}

RasterLayout focal_layout(const Inputs& inputs, int64_t stride) {
  RasterLayout layout = inputs.raster_layout(ValueType::float32, undefined);
  if (stride == 1) return layout;
  const Rect middles = middles_in(layout.bounds, stride);
  layout.bounds = coarse_bounds(layout.bounds, stride);
  layout.block_side = coarse_block_side(layout.block_side, stride);

  // Each cell's centre lies on that of its window's middle.
  const Geotransform& t = inputs.map->info().transform;
  const auto step = static_cast<double>(stride);
  const auto [x, y] = transformed(t, static_cast<double>(middles.col) + (1 - step) / 2,
                                  static_cast<double>(middles.row) + (1 - step) / 2);
  layout.transform = {x, t[1] * step, t[2] * step, y, t[4] * step, t[5] * step};
  return layout;
}

PassPointer focal_pass(Inputs inputs, const FocalQuestion& asked, Cost cost) {
  return std::make_shared<FocalPass>(std::move(inputs), asked, cost);
}

Result<ResultDocument> map_plainly(const Inputs& inputs, const FocalQuestion& asked) {
  const Rect bounds = inputs.frame().bounds;
  Canvas<float> canvas{focal_layout(inputs, asked.stride).bounds};
  TRY_ASSIGN(canvas.values, count_plainly(inputs, asked, middles_in(bounds, asked.stride)));
  FocalTotals totals;
  totals.add_values(canvas.values);
  TRY(totals.seen.look_at_all(inputs, bounds));
  Outputs outputs(inputs.outputs);
  TRY(write_if_wanted(outputs, canvas));
  TRY(outputs.finish());
  ResultDocument result;
  TRY_ASSIGN(result.json, result_of(inputs, asked, totals));
  add_warnings_and_run(result.json, inputs.job, inputs.map->info());
  return result;
}

}  // namespace patchcensus
