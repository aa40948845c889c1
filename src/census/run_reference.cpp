#include "census/run_reference.h"

#include "base/check.h"
#include "measuring/plain_measurer.h"
#include "raster/vector/burned_source.h"
#include "reference/plain_cores.h"

namespace patchcensus {
namespace {

// The chunks that hold these rows, from west to east.
Result<std::vector<Cells>> read_band(const CellSource& source, const Rect& band) {
  std::vector<Cells> chunks;
  for (const Rect& chunk : tiles_of(band, source.chunk_shape())) {
    TRY(source.read(chunk, chunks.emplace_back()));
  }
  return chunks;
}

std::vector<Code> codes_of_row(const std::vector<Cells>& chunks, int64_t row) {
  std::vector<Code> codes;
  for (const Cells& chunk : chunks) {
    for (int64_t col = chunk.rect().col; col < chunk.rect().end_col(); ++col) {
      codes.push_back(chunk.code_at(col, row));
    }
  }
  return codes;
}

}  // namespace

Result<> for_each_row(const CellSource& source, const Job& job,
                      const std::function<Result<>(const std::vector<Code>&)>& take) {
  const Rect bounds = job.frame(source.info()).bounds;
  const int64_t step = source.chunk_shape().rows;
  for (int64_t top = bounds.row / step * step; top < bounds.end_row(); top += step) {
    const Rect band = intersect({bounds.col, top, bounds.cols, step}, bounds);
    TRY_ASSIGN(std::vector<Cells> chunks, read_band(source, band));
    for (Cells& chunk : chunks) {
      for (Code& code : chunk.palette) code = reclassed(job.reclass, code);
    }
    for (int64_t row = band.row; row < band.end_row(); ++row) TRY(take(codes_of_row(chunks, row)));
  }
  return {};
}

Result<Totals> run_reference(const CellSource& source, const Job& job, const CensusHooks& hooks) {
  TRY(check_job(job, source.info()));
  const Rect bounds = job.frame(source.info()).bounds;
  PlainCoreLabeler labeler(job.frame(source.info()));
  Summarizer bookkeeper(source, job, hooks);
  Findings findings;
  std::vector<Code> all_codes;  // These two only for measures that read cells.
  std::vector<Patch> all_patches;
  const bool keeps_all = job.measures.needs.cells;
  const auto settle = [&] {
    if (keeps_all) std::ranges::copy(findings.closed, std::back_inserter(all_patches));
    return bookkeeper.settle(findings);
  };
  TRY(for_each_row(source, job, [&](const std::vector<Code>& codes) {
    findings.no_data_cells = std::ranges::count(codes, no_data);
    labeler.add_row(codes, findings);
    if (hooks.progress) hooks.progress(codes.size());
    if (keeps_all) std::ranges::copy(codes, std::back_inserter(all_codes));
    return settle();
  }));
  labeler.finish(findings);
  TRY(settle());
  if (keeps_all) {
    MeasuredRows rows =
        measure_plainly(job.measure_set(source.info()), all_codes, std::move(all_patches));
    TRY(bookkeeper.settle(rows));
  }
  Totals totals = bookkeeper.take_totals();
  CHECK(is_conserved({.rect = bounds}, totals), "the census lost or repeated cells or faces");
  return totals;
}

Result<ResultDocument> run_regions_by_reference(const CellSource& source, const Job& job,
                                                const std::vector<Region>& regions,
                                                const RegionHooks& hooks) {
  TRY(load_gdal());
  const RegionReporter reporter(job, source.info(), regions.size());
  ResultDocument result{reporter.rest()};
  Job of_one = job;
  for (const Region& region : regions) {
    const BurnedSource burned(source, region);
    of_one.extent = intersect(burned.box(), job.window.value_or(source.info().rect()));
    Totals totals;
    if (!of_one.extent->empty()) {
      TRY_ASSIGN(totals, run_reference(burned, of_one, hooks.of_region(region.name)));
    }
    result.regions.push_back(reporter.entry(region.name, totals, burned.cells_inside()));
  }
  return result;
}

}  // namespace patchcensus
