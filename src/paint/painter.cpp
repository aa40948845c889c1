#include "paint/painter.h"

#include "census/halve.h"
#include "census/summarizer.h"
#include "label/label_tile.h"
#include "label/regroup.h"

namespace patchcensus {
namespace {

// A rectangle is halved this often at a time. The parts' rims then come to 16 times its own.
constexpr int halvings = 8;

// Of what is labeled at once.
int64_t canvas_side(const RasterLayout& layout) {
  return 2 * layout.block_side;
}

struct Cutting {
  std::vector<Rect> parts;
  std::vector<uint32_t> merges_after;
};

class Painter {
 public:
  Painter(const CellSource& source, const Job& job, const RasterLayout& layout,
          const PaintHooks& hooks)
      : source_(source),
        job_(bare(job)),
        frame_(job_.frame(source.info())),
        layout_(layout),
        label_of_([&](const Patch& patch) { return label_of(patch, job, source.info()); }),
        canvas_side_(canvas_side(layout)),
        hooks_(hooks) {}

  [[nodiscard]] Result<> paint(const Rect& rect, RimLabels rim) const {
    if (hooks_.abandoned && hooks_.abandoned()) return fail(Problem::failed, "It was called off.");
    if (const auto code = source_.uniform_code(rect)) return paint_uniform(*code, rect, rim);
    const Cutting cutting = cut(rect, painting_chunk(source_, layout_), halvings);
    if (cutting.parts.size() == 1) return paint_chunk(rect, std::move(rim));
    std::vector<Summary> summaries(cutting.parts.size());
    Summarizer summarizer(source_, job_, {.abandoned = hooks_.abandoned});
    for (size_t i = 0; i < summaries.size(); ++i) {
      TRY_ASSIGN(summaries[i], summarizer.summarize(cutting.parts[i]));
    }
    TRY_ASSIGN(auto rims, hand_down(std::move(rim), std::move(summaries), cutting.merges_after,
                                    frame_, label_of_));
    for (size_t i = 0; i < rims.size(); ++i) TRY(paint(cutting.parts[i], std::move(rims[i])));
    return {};
  }

 private:
  // On a grid anchored at the corner of the bounds, as the blocks are.
  [[nodiscard]] Cutting cut(const Rect& whole, Shape step, int depth) const {
    const Rect& bounds = frame_.bounds;
    Cutting cutting;
    const std::function<void(const Rect&, int)> visit = [&](const Rect& rect, int left) {
      if (const auto halves = left > 0 ? halve(rect, step) : std::nullopt) {
        visit(halves->first, left - 1);
        visit(halves->second, left - 1);
        ++cutting.merges_after.back();
        return;
      }
      cutting.parts.push_back({rect.col + bounds.col, rect.row + bounds.row, rect.cols, rect.rows});
      cutting.merges_after.push_back(0);
    };
    visit({whole.col - bounds.col, whole.row - bounds.row, whole.cols, whole.rows}, depth);
    return cutting;
  }

  Result<> paint_uniform(Code code, const Rect& rect, const RimLabels& rim) const {
    Findings findings;
    Summary summary = label_uniform(reclassed(job_.reclass, code), rect, frame_, findings);
    if (!findings.closed.empty()) summary.open = findings.closed;
    TRY_ASSIGN(const auto labels, labels_within(summary, rim, frame_, label_of_));
    return deliver(compress_uniform(rect, labels.empty() ? no_label : labels[0], layout_), rect);
  }

  Result<> paint_chunk(const Rect& chunk, RimLabels rim) const {
    thread_local Cells cells;
    thread_local Labeler labeler;
    TRY(source_.read(chunk, cells));
    regroup(cells, job_.reclass);
    const Cutting cutting = cut(chunk, {canvas_side_, canvas_side_}, INT32_MAX);
    if (cutting.parts.size() == 1) return paint_canvas(cells, chunk, rim, labeler);
    std::vector<Summary> summaries;
    for (const Rect& canvas_rect : cutting.parts) {
      Findings unused;
      summaries.push_back(
          labeler.label_tile(cells, canvas_rect, frame_, unused, [](const PatchBatch&) {}));
    }
    TRY_ASSIGN(const auto rims, hand_down(std::move(rim), std::move(summaries),
                                          cutting.merges_after, frame_, label_of_));
    for (size_t i = 0; i < rims.size(); ++i) {
      TRY(paint_canvas(cells, cutting.parts[i], rims[i], labeler));
    }
    return {};
  }

  Result<> paint_canvas(const Cells& cells, const Rect& canvas_rect, const RimLabels& rim,
                        Labeler& labeler) const {
    Findings unused;
    const Summary patches = labeler.find_patches(cells, canvas_rect, frame_, unused);
    TRY_ASSIGN(const auto labels, labels_within(patches, rim, frame_, label_of_));
    thread_local Canvas<double> canvas;
    canvas.rect = canvas_rect;
    canvas.values.resize(canvas_rect.cell_count());
    const Scan& scan = labeler.scan();
    for (int64_t y = 0; y < canvas_rect.rows; ++y) {
      double* const row = &canvas.values[y * canvas_rect.cols];
      for (uint32_t run = scan.first_run[y], end = scan.first_run[y + 1]; run < end; ++run) {
        const uint32_t patch = labeler.patch_of_run(run);
        std::fill(row + scan.run_col[run],
                  row + (run + 1 < end ? scan.run_col[run + 1] : canvas_rect.cols),
                  patch == no_patch ? no_label : labels[patch]);
      }
    }
    return deliver(compress_canvas(canvas, layout_), canvas_rect);
  }

  Result<> deliver(const RasterFragment& fragment, const Rect& rect) const {
    if (hooks_.progress) hooks_.progress(rect.cell_count());
    return hooks_.fragments(fragment);
  }

  const CellSource& source_;
  Job job_;
  Frame frame_;
  const RasterLayout& layout_;
  LabelOfPatch label_of_;
  int64_t canvas_side_;
  const PaintHooks& hooks_;
};

}  // namespace

Shape painting_chunk(const CellSource& source, const RasterLayout& layout) {
  const Shape stored = source.chunk_shape();
  const int64_t side = canvas_side(layout);
  return {divide_up(stored.cols, side) * side, divide_up(stored.rows, side) * side};
}

Result<> paint_rect(const CellSource& source, const Job& job, const RasterLayout& layout,
                    const Rect& rect, RimLabels rim, const PaintHooks& hooks) {
  return Painter(source, job, layout, hooks).paint(rect, std::move(rim));
}

}  // namespace patchcensus
