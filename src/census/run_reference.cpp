#include "census/run_reference.h"

#include "base/check.h"
#include "measuring/plain_measurer.h"
#include "raster/vector/burned_source.h"
#include "reference/plain_cores.h"
#include "reference/plain_namer.h"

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

// For each cell of the job's window, row by row, the size of its whole patch.
Result<std::vector<Uint128>> whole_size_of_each_cell(const CellSource& source, const Job& job) {
  std::map<Place, Uint128> sizes;
  const auto note = [&](std::span<const Patch> patches) {
    for (const Patch& patch : patches) sizes[patch.first] = patch.size();
    return Result<>();
  };
  TRY(run_reference(source, bare(job), {.patches = note}));
  PlainNamer namer(job.frame(source.info()));
  std::vector<Uint128> of_cells;
  for (const bool is_named : {false, true}) {
    TRY(for_each_row(source, job, [&](const std::vector<Code>& codes) {
      const std::vector<Place> names = namer.add_row(codes);
      for (size_t x = 0; is_named && x < codes.size(); ++x) {
        of_cells.push_back(codes[x] == no_data ? 0 : sizes[names[x]]);
      }
      return Result<>();
    }));
  }
  return of_cells;
}

// `region` is the map as one region sees it, and the job's extent is that region's box.
Result<SumsAcrossBorders> plain_sums_across_borders(const CellSource& region, const Job& job,
                                                    const std::vector<Uint128>& whole_sizes) {
  const MapInfo& map = region.info();
  const Rect window = job.window.value_or(map.rect());
  const Rect box = job.frame(map).bounds;
  SumsAcrossBorders sums;
  int64_t row = box.row;
  TRY(for_each_row(region, job, [&](const std::vector<Code>& codes) {
    for (int64_t x = 0; x < box.cols; ++x) {
      if (codes[x] == no_data) continue;
      const Uint128 whole =
          whole_sizes[(row - window.row) * window.cols + box.col + x - window.col];
      sums[codes[x]].add_product(map.ground ? map.ground->area(row) : 1,
                                 static_cast<Int128>(whole));
    }
    ++row;
    return Result<>();
  }));
  return sums;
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
  TRY(check_window(job, source.info()));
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
  std::vector<Uint128> whole_sizes;
  if (job.crosses_borders()) {
    TRY_ASSIGN(whole_sizes, whole_size_of_each_cell(source, job));
  }
  for (const Region& region : regions) {
    const BurnedSource burned(source, region, job.reclass);
    of_one.extent = intersect(burned.box(), job.window.value_or(source.info().rect()));
    Totals totals;
    if (!of_one.extent->empty()) {
      TRY_ASSIGN(totals, run_reference(burned, of_one, hooks.of_region(region.name)));
      if (job.crosses_borders()) {
        TRY_ASSIGN(totals.across_borders,
                   plain_sums_across_borders(BurnedSource(source, region, job.reclass), of_one,
                                             whole_sizes));
      }
    }
    result.regions.push_back(reporter.entry(region.name, totals, burned.cells_inside()));
  }
  return result;
}

}  // namespace patchcensus
