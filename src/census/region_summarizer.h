// The census of many regions in one pass over the map.
//
//     +-----+-----+      The map is halved as for any census, and each rectangle carries a summary
//     | a  b|b    |      for every region that reaches beyond it. Here the west half finishes a,
//     |    b|b  c |      the east half c, and their merge b. A finished region is reported at once
//     +-----+-----+      and its totals are dropped, so memory follows the regions on the seams.
#pragma once

#include "census/report.h"
#include "census/summarizer.h"
#include "grid/chunk_cache.h"
#include "regions/region_set.h"

namespace patchcensus {

// The part of one region's census that lies in a rectangle.
struct OpenRegion {
  uint32_t region = 0;
  Summary summary;  // Of what the rectangle and the region's box share.
  Totals totals;
  uint64_t cells_inside = 0;  // Of the region's polygons, whether no-data or not.
};

// A landscape that is complete, but whose medians need another pass.
struct Unsettled {
  uint32_t region = 0;
  Rect box;
  Totals totals;
  uint64_t cells_inside = 0;
};

struct RegionSummary {
  Rect rect;
  std::vector<OpenRegion> open;  // By ascending region.
};

// Takes a finished region's entry in the result, as JSON.
using EntrySink = std::function<Result<>(uint32_t region, std::string entry)>;

struct RegionHooks {
  // If set, gets the patches that pass the job's filter.
  std::function<Result<>(const std::string& region, PatchList)> patches;
  std::function<Result<>(const std::string& region, const PatchBatch&)> batches;  // If set too.
  ProgressSink progress;            // If set. In cells of the set's bounds.
  std::function<bool()> abandoned;  // If set.
  std::function<Result<>(const std::string& region, std::span<const LinkRow>)> links;  // If set.
  std::function<Result<>(const std::string& region, PatchList, std::span<const std::string>)>
      outlines;  // If set.

  // For the census of one region. Requires: this and `region` outlive them.
  [[nodiscard]] CensusHooks of_region(const std::string& region) const;
};

// The grid of the rectangles that are surveyed whole, region by region. Each is about a pack: its
// chunks fit the cache, and a region that covers it can use its fold.
[[nodiscard]] Shape region_step(Shape chunk);

// For one thread.
class RegionSummarizer {
 public:
  // Requires: check_job has passed, and `source`, `set` and `medians` outlive the summarizer.
  RegionSummarizer(const CellSource& source, const Job& job, const RegionSet& set,
                   EntrySink entries, RegionHooks hooks = {},
                   const MedianSearches* medians = nullptr);

  // Those on which the census of `rect` depends: a core depends on the cells around it too.
  [[nodiscard]] std::vector<PlacedPolygon> placed_polygons_near(
      const Rect& rect, std::span<const PlacedPolygon> placed_polygons) const;

  // `placed_polygons` are those near `rect`. `rims` has what summarize_leaf takes, by region.
  [[nodiscard]] Result<RegionSummary> summarize(
      const Rect& rect, std::span<const PlacedPolygon> placed_polygons,
      std::map<uint32_t, std::vector<PatchFacts>> rims = {});

  // For the next call of summarize() to add to its regions' totals.
  void credit(std::map<uint32_t, SumsAcrossBorders> sums) { credits_ = std::move(sums); }

  // To be added to each region's totals once, when it is finished. Requires: they outlive this.
  void credit_when_whole(const std::map<uint32_t, SumsAcrossBorders>& sums) { whole_sums_ = &sums; }

  // Requires: `first` lies directly west or north of `second`.
  [[nodiscard]] Result<RegionSummary> join(RegionSummary first, RegionSummary second);

  // Reports these regions, whose medians later passes have found, and those that have no cell in
  // the window, which no leaf comes across.
  [[nodiscard]] Result<> report_the_rest(std::span<const Unsettled> settled = {}) const;

  // The regions that it has finished but not reported. In a later pass for medians, that is all.
  [[nodiscard]] std::vector<Unsettled> take_unsettled() { return std::move(unsettled_); }

  // Makes the summary smaller to send.
  void drop_unreported(RegionSummary& summary) const {
    for (OpenRegion& part : summary.open) reporter_.drop_unreported(part.totals);
  }

  [[nodiscard]] uint64_t tiles_labeled() const { return tiles_labeled_; }

 private:
  Result<OpenRegion> summarize_region(uint32_t region, const Rect& rect,
                                      std::span<const PlacedPolygon> own_placed_polygons,
                                      std::vector<PatchFacts> rim = {});
  Result<OpenRegion> join_region(OpenRegion first, OpenRegion second);
  Result<OpenRegion> take_side(RegionSummary& side, uint32_t region);
  Result<> file(OpenRegion part, RegionSummary& into);
  Result<> report(OpenRegion whole);
  [[nodiscard]] const MedianSearch* search_in(uint32_t region) const {
    return medians_ != nullptr ? medians_->in(region) : nullptr;
  }
  [[nodiscard]] Shape step_for(const Rect& rect) const;
  Summarizer summarizer_for(uint32_t region, const CellSource& source);

  const RegionSet& set_;
  Job job_;  // Its extent is that of the region in hand.
  RegionReporter reporter_;
  EntrySink entries_;
  RegionHooks hooks_;
  const MedianSearches* medians_;
  std::vector<Unsettled> unsettled_;
  ChunkCache chunks_;
  const CellSource& source_;  // An imported map itself, or else the chunks of a file.
  Ruler ruler_;
  std::map<uint32_t, SumsAcrossBorders> credits_;
  const std::map<uint32_t, SumsAcrossBorders>* whole_sums_ = nullptr;
  Shape step_;
  uint64_t tiles_labeled_ = 0;
};

[[nodiscard]] tl::unexpected<Error> regions_lost_or_repeated();

}  // namespace patchcensus
