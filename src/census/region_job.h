// What a job's regions mean for the job: the size of a grid, and the limits on work and on results.
#pragma once

#include "census/job.h"
#include "census/square_grid.h"
#include "regions/region_set.h"

namespace patchcensus {

// Fails unless that makes few enough squares. Requires: the job has a grid, and fit_to_map has run.
[[nodiscard]] Result<RegionSet> grid_of(const Job& job, const MapInfo& map,
                                        const std::optional<Rect>& part = {});

// As a result's `run.grid` has it. Requires: grid_of succeeds.
[[nodiscard]] Json describe_grid(const Job& job, const MapInfo& map);

// The grid's squares in the map's own coordinates.
[[nodiscard]] Result<std::vector<Region>> grid_on_the_map(const Job& job, const MapInfo& map);
[[nodiscard]] std::vector<Region> squares_on_the_map(const SquareGrid& lines,
                                                     const Geotransform& transform);

[[nodiscard]] Option invalid_option();
[[nodiscard]] Flawed flawed_regions_of(const Job& job);

struct RegionsOnTheMap {
  std::vector<Region> regions;  // The polygons, or the discs round the points, in its coordinates.
  std::vector<SkippedRegion> skipped;

  // Moves them into cell coordinates. It fails if all were skipped.
  [[nodiscard]] Result<RegionSet> place(const Job& job, const MapInfo& map,
                                        double seconds_for_discs = HUGE_VAL) &&;
};

// The last two are as for check_and_reproject.
[[nodiscard]] Result<RegionsOnTheMap> regions_on_the_map(
    RegionLayer layer, const Job& job, const MapInfo& map,
    const Reserve& reserve_extra = reserve_nothing, bool is_traced = false);

// Lists the regions that the set has skipped, if any.
void add_skipped_regions(const RegionSet& set, Json& document);

// Regions take the same cells on all maps for which this is the same.
[[nodiscard]] std::string grid_key(MapInfo map);

// The part of check_job that is about regions, which needs no polygons.
[[nodiscard]] Result<> check_region_options(const Job& job, const MapInfo& map);

// Refuses regions that overlap too much, or whose result would be too large.
[[nodiscard]] Result<> check_regions(const RegionSet& set, const Job& job, const MapInfo& map);

// Refuses a job whose result could be many times too large, given the map's own classes. A region
// seldom has every class, so a job that passes may still fail once its result has grown too large.
[[nodiscard]] Result<> check_largest_result(const RegionSet& set, const Job& job,
                                            std::span<const Code> map_classes);

// Of the sums over patches, these need only those of areas and perimeters.
inline constexpr std::array few_metrics{"np", "ca", "ta", "pland", "area_mn", "ed", "lpi", "shdi"};

// Every metric for every class of 100,000 plots would be a gigabyte. So for that many regions, a
// job that names no metrics gets `few_metrics`.
[[nodiscard]] std::vector<std::string> metrics_for_regions(const Job& job, size_t regions);

// Only earlier releases have placed such a region.
[[nodiscard]] Result<> check_none_goes_the_long_way(const RegionSet& set);

}  // namespace patchcensus
