#include "paint/plain_painter.h"

#include <unordered_map>

#include "census/run_reference.h"
#include "reference/plain_namer.h"

namespace patchcensus {

Result<> paint_plainly(const CellSource& source, const Job& job, const RasterLayout& layout,
                       const PaintHooks& hooks) {
  std::unordered_map<Place, double> labels;
  const auto note = [&](std::span<const Patch> patches) {
    for (const Patch& patch : patches) labels[patch.first] = label_of(patch, job, source.info());
    return Result<>();
  };
  TRY(run_reference(source, bare(job), {.patches = note}));

  const Rect& bounds = layout.bounds;
  PlainNamer namer(job.frame(source.info()));
  TRY(for_each_row(source, job, [&](const std::vector<Code>& codes) {
    std::ignore = namer.add_row(codes);
    return Result<>();
  }));

  Canvas<double> band{{bounds.col, bounds.row, bounds.cols, 0}};
  return for_each_row(source, job, [&](const std::vector<Code>& codes) -> Result<> {
    const std::vector<Place> names = namer.add_row(codes);
    for (size_t x = 0; x < codes.size(); ++x) {
      band.values.push_back(codes[x] == no_data ? no_label : labels[names[x]]);
    }
    if (hooks.progress) hooks.progress(codes.size());
    if (++band.rect.rows < layout.block_side && band.rect.end_row() < bounds.end_row()) return {};
    TRY(hooks.fragments(compress_canvas(band, layout)));
    band = {{bounds.col, band.rect.end_row(), bounds.cols, 0}};
    return {};
  });
}

}  // namespace patchcensus
