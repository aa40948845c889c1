#include "paint/painter.h"

#include "census/descent.h"

namespace patchcensus {
namespace {

// Of what is labeled at once.
int64_t canvas_side(const RasterLayout& layout) {
  return 2 * layout.block_side;
}

class Painter final : public Descent<double> {
 public:
  Painter(const CellSource& source, const Job& job, const RasterLayout& layout,
          const LabelOfPatch& label_of, const PaintHooks& hooks)
      : Descent(source, {.job = bare(job),
                         .frame = bare(job).frame(source.info()),
                         .chunk = painting_chunk(source, layout),
                         .anchor = layout.bounds,
                         .tile = {canvas_side(layout), canvas_side(layout)},
                         .abandoned = hooks.abandoned}),
        layout_(layout),
        label_of_(label_of),
        hooks_(hooks) {}

 private:
  Result<std::vector<double>> facts_of_closed(Halves /*halves*/, std::span<const Patch> closed,
                                              Joined& /*joined*/) override {
    return labels_of(closed, label_of_);
  }

  Result<bool> visit_uniform(Code code, const Rect& rect, const RimFacts& rim) override {
    Findings findings;
    const Summary summary = label_uniform(code, rect, plan_.frame, findings);
    if (summary.open.size() != rim.size()) return patches_changed(rect);
    double label = rim.empty() ? layout_.no_value : rim[0];
    if (!findings.closed.empty()) label = label_of_(findings.closed[0]);
    if (code == background_code) label = layout_.no_value;
    TRY(deliver(compress_uniform(rect, label, layout_), rect));
    return true;
  }

  Result<> visit_tile(const Cells& cells, const Rect& tile, const RimFacts& rim) override {
    thread_local Labeler labeler;
    Findings unused;
    const Summary patches = labeler.find_patches(cells, tile, plan_.frame, unused);
    TRY_ASSIGN(auto labels, with_rim(labels_of(patches.open, label_of_), patches, rim));
    for (size_t i = 0; i < labels.size(); ++i) {
      if (patches.open[i].code == background_code) labels[i] = layout_.no_value;
    }

    thread_local Canvas<double> canvas;
    canvas.rect = tile;
    canvas.values.resize(tile.cell_count());
    const Scan& scan = labeler.scan();
    for (int64_t y = 0; y < tile.rows; ++y) {
      double* const row = &canvas.values[y * tile.cols];
      for (uint32_t run = scan.first_run[y], end = scan.first_run[y + 1]; run < end; ++run) {
        const uint32_t patch = labeler.patch_of_run(run);
        std::fill(row + scan.run_col[run],
                  row + (run + 1 < end ? scan.run_col[run + 1] : tile.cols),
                  patch == no_patch ? layout_.no_value : labels[patch]);
      }
    }
    return deliver(compress_canvas(canvas, layout_), tile);
  }

  Result<> deliver(const RasterFragment& fragment, const Rect& rect) const {
    if (hooks_.progress) hooks_.progress(rect.cell_count());
    return hooks_.fragments(fragment);
  }

  const RasterLayout& layout_;
  const LabelOfPatch& label_of_;
  const PaintHooks& hooks_;
};

}  // namespace

std::vector<double> labels_of(std::span<const Patch> patches, const LabelOfPatch& label_of) {
  std::vector<double> labels(patches.size());
  std::ranges::transform(patches, labels.begin(), label_of);
  return labels;
}

Shape painting_chunk(Shape stored, const RasterLayout& layout) {
  // A thread holds up to three bytes for each cell of its chunk. So that memory does not follow the
  // map's width, a longer strip is read in equal parts, and decoded again for each.
  constexpr int64_t most_cols = 32'768;
  const int64_t cols = divide_up(stored.cols, divide_up(stored.cols, most_cols));
  const int64_t side = canvas_side(layout);
  return {divide_up(cols, side) * side, divide_up(stored.rows, side) * side};
}

Shape painting_chunk(const CellSource& source, const RasterLayout& layout) {
  return painting_chunk(source.chunk_shape(), layout);
}

Result<> paint_rect(const CellSource& source, const Job& job, const RasterLayout& layout,
                    const Rect& rect, std::vector<double> rim, const LabelOfPatch& label_of,
                    const PaintHooks& hooks) {
  return Painter(source, job, layout, label_of, hooks).descend(rect, std::move(rim));
}

}  // namespace patchcensus
