#include "census/run_regions.h"

#include <atomic>

#include "census/halve.h"
#include "census/region_entries.h"
#include "census/run.h"
#include "census/sweep.h"
#include "raster/burned_source.h"

namespace patchcensus {
namespace {

using Parcels = std::shared_ptr<const std::vector<Parcel>>;

struct Area {
  Rect rect;
  Parcels parcels;  // At first those of its parent, so that whoever takes it sifts them.
};

// A small map has too few packs to go round, so there threads share out the chunks.
Shape leaf_shape(const Rect& bounds, Shape step, Shape chunk, int threads) {
  const int64_t steps = divide_up(bounds.cols, step.cols) * divide_up(bounds.rows, step.rows);
  return steps < threads ? chunk : step;
}

void take_part(Sweep<Area, RegionSummary>& sweep, RegionSurveyor& surveyor, Shape leaf) {
  const auto halves_of = [&](Area& area) -> std::optional<std::pair<Area, Area>> {
    area.parcels =
        std::make_shared<std::vector<Parcel>>(surveyor.parcels_near(area.rect, *area.parcels));
    const auto halves = halve(area.rect, leaf);
    if (!halves || area.parcels->empty()) return std::nullopt;
    return {{{halves->first, area.parcels}, {halves->second, area.parcels}}};
  };
  sweep.work(
      halves_of, [&](const Area& area) { return surveyor.survey(area.rect, *area.parcels); },
      [&](RegionSummary a, RegionSummary b) { return surveyor.join(std::move(a), std::move(b)); });
}

}  // namespace

Result<ResultDocument> run_regions(const CellSource& source, const Job& job, const RegionSet& set,
                                   int threads, const RegionHooks& hooks) {
  Sweep<Area, RegionSummary> sweep({set.bounds(), std::make_shared<std::vector<Parcel>>(
                                                      set.parcels().begin(), set.parcels().end())});
  std::vector<std::string> entries(set.size());
  std::atomic<size_t> count = 0;
  std::atomic<uint64_t> text_bytes = 0;
  const EntrySink keep = [&](uint32_t region, std::string entry) {
    ++count;
    entries[region] = std::move(entry);
    return check_result_bytes(text_bytes += entries[region].size());
  };
  on_threads(threads, [&] {
    RegionSurveyor surveyor(source, job, set, keep, hooks);
    take_part(sweep, surveyor,
              leaf_shape(set.bounds(), surveyor.step(), source.chunk_shape(), threads));
  });
  TRY(sweep.take_whole());
  TRY(RegionSurveyor(source, job, set, keep).report_empty_regions());
  if (count != set.size() || std::ranges::any_of(entries, &std::string::empty)) {
    return regions_lost_or_repeated();
  }
  return ResultDocument{RegionReporter(job, source.info(), set.size()).rest(), std::move(entries)};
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
    result.regions.push_back(reporter.entry(region.name, totals));
  }
  return result;
}

}  // namespace patchcensus
