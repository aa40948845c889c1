#include "paint/plain_painter.h"

#include <unordered_map>

#include "census/run_reference.h"
#include "paint/measured_labels.h"
#include "reference/plain_namer.h"

namespace patchcensus {

Result<> paint_plainly(const CellSource& source, const Job& job, const RasterLayout& layout,
                       const PaintHooks& hooks) {
  const bool is_measured = job.labels == LabelWith::measure;
  std::unordered_map<Place, double> labels;
  const auto note = [&](PatchList patches) {
    for (size_t i = 0; i < patches.size(); ++i) {
      labels[patches[i].first] =
          is_measured ? patches.row(i)[0] : label_of(patches[i], job, source.info());
    }
    return Result<>();
  };
  Job unfiltered = is_measured ? only_the_painted_measure(job) : bare(job);
  unfiltered.filter = {};
  TRY(run_reference(source, unfiltered, {.patches = note}));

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
      band.values.push_back(is_class(codes[x]) ? labels[names[x]] : layout.no_value);
    }
    if (hooks.progress) hooks.progress(codes.size());
    if (++band.rect.rows < layout.block_side && band.rect.end_row() < bounds.end_row()) return {};
    TRY(hooks.fragments(compress_canvas(band, layout)));
    band = {{bounds.col, band.rect.end_row(), bounds.cols, 0}};
    return {};
  });
}

}  // namespace patchcensus
