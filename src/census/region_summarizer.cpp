#include "census/region_summarizer.h"

#include "base/block_cache.h"
#include "base/memory_meter.h"
#include "base/resting_place.h"
#include "census/halve.h"
#include "regions/masked_source.h"
#include "regions/shared_masks.h"

namespace patchcensus {

Shape region_step(Shape chunk) {
  const int64_t cols = chunk.cols * std::max<int64_t>(1, pack_side / chunk.cols);
  return {cols, chunk.rows * std::max<int64_t>(1, pack_side * pack_side / cols / chunk.rows)};
}

CensusHooks RegionHooks::of_region(const std::string& region) const {
  CensusHooks hooks{.abandoned = abandoned};
  if (patches) hooks.patches = [this, &region](auto closed) { return patches(region, closed); };
  if (batches) hooks.batches = [this, &region](auto& batch) { return batches(region, batch); };
  if (links) hooks.links = [this, &region](auto some) { return links(region, some); };
  if (outlines) hooks.outlines = std::bind_front(std::cref(outlines), std::cref(region));
  return hooks;
}

RegionSummarizer::RegionSummarizer(const CellSource& source, const Job& job, const RegionSet& set,
                                   EntrySink entries, RegionHooks hooks,
                                   const MedianSearches* medians)
    : set_(set),
      job_(job),
      reporter_(job, source.info(), set.size()),
      entries_(std::move(entries)),
      hooks_(std::move(hooks)),
      medians_(medians),
      chunks_(source),
      source_(source.index() != nullptr ? source : chunks_),
      ruler_(source.info(), source.info().cell),
      step_(region_step(source.chunk_shape())) {}

std::vector<PlacedPolygon> RegionSummarizer::placed_polygons_near(
    const Rect& rect, std::span<const PlacedPolygon> placed_polygons) const {
  const MapInfo& map = source_.info();
  return set_.placed_polygons_for(rect, job_.frame(map, map.rect()).neighbourhood_of(rect),
                                  placed_polygons);
}

Result<RegionSummary> RegionSummarizer::summarize(
    const Rect& rect, std::span<const PlacedPolygon> placed_polygons,
    std::map<uint32_t, std::vector<PatchFacts>> rims) {
  // Facts are handed down to the whole of a leaf, so a job of two passes does not halve it here.
  const bool has_one_pass = !job_.measures.has_two_passes();
  if (const auto halves = halve(rect, step_for(rect));
      halves && has_one_pass && !placed_polygons.empty()) {
    TRY_ASSIGN(auto first,
               summarize(halves->first, placed_polygons_near(halves->first, placed_polygons)));
    TRY_ASSIGN(auto second,
               summarize(halves->second, placed_polygons_near(halves->second, placed_polygons)));
    return join(std::move(first), std::move(second));
  }
  std::optional<BlockCache> small_blocks;  // A small region spends much of its time in malloc.
  if (!BlockCache::is_open()) small_blocks.emplace();
  RegionSummary all{rect};
  for (auto begin = placed_polygons.begin(); begin != placed_polygons.end();) {
    const uint32_t region = begin->region;
    const auto end =
        std::ranges::upper_bound(begin, placed_polygons.end(), region, {}, &PlacedPolygon::region);
    const std::span own(std::exchange(begin, end), end);
    if (job_.measures.is_scouting && rect.contains(set_.box_of(region))) continue;
    if (medians_ != nullptr && search_in(region) == nullptr) continue;
    std::vector<PatchFacts> rim;
    if (auto known = rims.extract(region)) rim = std::move(known.mapped());
    TRY_ASSIGN(OpenRegion part, summarize_region(region, rect, own, std::move(rim)));
    TRY(file(std::move(part), all));
  }
  if (hooks_.progress) hooks_.progress(rect.cell_count());
  return all;
}

// Where the map is uniform, drawing the masks is all the work, and that follows their rows and not
// their columns. Pack by pack, the planet's leaves of open sea took as long as its cities.
Shape RegionSummarizer::step_for(const Rect& rect) const {
  constexpr int64_t steps_in_a_band = 32;  // This bounds the memory of a mask.
  return source_.uniform_code(rect) ? Shape{steps_in_a_band * step_.cols, step_.rows} : step_;
}

Summarizer RegionSummarizer::summarizer_for(uint32_t region, const CellSource& source) {
  job_.extent = set_.box_of(region);
  return {source, job_, hooks_.of_region(set_.name_of(region)), search_in(region)};
}

Result<OpenRegion> RegionSummarizer::summarize_region(
    uint32_t region, const Rect& rect, std::span<const PlacedPolygon> own_placed_polygons,
    std::vector<PatchFacts> rim) {
  const Rect part = intersect(rect, set_.box_of(region));
  const Rect around = job_.frame(source_.info(), set_.box_of(region)).neighbourhood_of(part);
  const auto mask = SharedMasks::mask_of(set_, own_placed_polygons, around, ruler_);
  const MaskedSource masked(source_, *mask, job_.reclass);
  const auto code = source_.uniform_code(part);
  const bool is_blank = code && reclassed(job_.reclass, *code) == no_data;
  Summarizer summarizer = summarizer_for(region, is_blank ? source_ : masked);
  TRY_ASSIGN(Summary summary, summarizer.summarize_leaf(part, std::move(rim)));
  tiles_labeled_ += summarizer.tiles_labeled();
  Totals totals = summarizer.take_totals();
  if (auto sums = credits_.extract(region)) totals.across_borders = std::move(sums.mapped());
  return OpenRegion{region, std::move(summary), std::move(totals), mask->cells_in(part)};
}

Result<RegionSummary> RegionSummarizer::join(RegionSummary first, RegionSummary second) {
  RegionSummary both{{first.rect.col, first.rect.row, second.rect.end_col() - first.rect.col,
                      second.rect.end_row() - first.rect.row}};
  std::set<uint32_t> regions;
  for (RegionSummary* side : {&first, &second}) {
    for (const OpenRegion& part : side->open) regions.insert(part.region);
  }
  for (const uint32_t region : regions) {
    TRY_ASSIGN(OpenRegion part, take_side(first, region));
    TRY_ASSIGN(OpenRegion other, take_side(second, region));
    TRY_ASSIGN(part, join_region(std::move(part), std::move(other)));
    TRY(file(std::move(part), both));
  }
  return both;
}

// A side that lies between a region's placed polygons has never heard of it, and is no-data to it.
Result<OpenRegion> RegionSummarizer::take_side(RegionSummary& side, uint32_t region) {
  const auto known = std::ranges::lower_bound(side.open, region, {}, &OpenRegion::region);
  if (known != side.open.end() && known->region == region) return std::move(*known);
  if (intersect(side.rect, set_.box_of(region)).empty()) return OpenRegion{region};
  return summarize_region(region, side.rect, {});
}

Result<OpenRegion> RegionSummarizer::join_region(OpenRegion first, OpenRegion second) {
  if (first.summary.rect.empty()) return second;
  if (second.summary.rect.empty()) return first;
  Summarizer summarizer = summarizer_for(first.region, source_);
  TRY_ASSIGN(first.summary, summarizer.join(first.summary, second.summary));
  first.totals += second.totals;
  first.cells_inside += second.cells_inside;
  first.totals += summarizer.take_totals();
  if (medians_ != nullptr) limit_memory(first.totals.values, *search_in(first.region));
  return first;
}

Result<> RegionSummarizer::file(OpenRegion part, RegionSummary& into) {
  rest_if_due();
  if (part.totals.classes.size() > max_classes) return too_many_classes();
  if (!into.rect.contains(set_.box_of(part.region))) {
    into.open.push_back(std::move(part));
    return check_memory_limit();
  }
  if (job_.measures.is_scouting) return {};
  if (source_.info().wraps || part.summary.measured) {
    Summarizer summarizer = summarizer_for(part.region, source_);
    TRY_ASSIGN(part.summary, summarizer.finish(part.summary));
    part.totals += summarizer.take_totals();
  }
  const std::string& name = set_.name_of(part.region);
  if (!part.summary.open.empty() || part.summary.measured ||
      !is_conserved(part.summary, part.totals)) {
    return fail(Problem::failed,
                "The cells or faces of the region '{}' do not add up; please report this as a bug.",
                name);
  }
  if (whole_sums_ != nullptr && whole_sums_->contains(part.region)) {
    part.totals.across_borders = whole_sums_->at(part.region);
  }
  return report(std::move(part));
}

Result<> RegionSummarizer::report(OpenRegion whole) {
  if (medians_ != nullptr) {
    TRY(narrow(*search_in(whole.region), whole.totals));
    if (!medians_->is_first_pass || !still_sought(whole.totals.medians).empty()) {
      unsettled_.push_back(
          {whole.region, whole.summary.rect, std::move(whole.totals), whole.cells_inside});
      return {};
    }
  }
  return entries_(whole.region,
                  reporter_.entry(set_.name_of(whole.region), whole.totals, whole.cells_inside));
}

Result<> RegionSummarizer::report_the_rest(std::span<const Unsettled> settled) const {
  for (const auto& [region, box, totals, cells_inside] : settled) {
    TRY(entries_(region, reporter_.entry(set_.name_of(region), totals, cells_inside)));
  }
  for (uint32_t region = 0; region < set_.size(); ++region) {
    if (!set_.box_of(region).empty()) continue;
    TRY(entries_(region, reporter_.entry(set_.name_of(region), {}, 0)));
  }
  return {};
}

tl::unexpected<Error> regions_lost_or_repeated() {
  return fail(Problem::failed, "Some regions were lost or repeated; please report this as a bug.");
}

}  // namespace patchcensus
