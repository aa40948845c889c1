// Where a census meets the stored tables. Only a job's root asks, before it cuts the job into
// tasks. So whatever the tables cannot give is computed just as if there were none.
#pragma once

#include "analyses/analysis.h"

namespace patchcensus::tables {

// Whether each of the job's options is one that tables are known to serve, or one of `more`.
[[nodiscard]] bool has_only_known_options(const Job& job,
                                          std::initializer_list<std::string_view> more = {});

// Whether the source vouches that the cells of `rect` are an imported map's own.
[[nodiscard]] bool has_own_cells(const Inputs& inputs, const Rect& rect);

// Whether the job wants no more of its patches than a table holds.
[[nodiscard]] bool suits_tables(const Job& job);

struct Expected {
  size_t landscapes = 0;
  double share = 0;  // Of the job's cells.
};

// What the tables of a map with these classes and declared legends will answer of such a job, of
// the whole map or else of these regions, unless they turn out to be damaged.
// Requires: the job suits tables and is fitted to the map, and any regions are of a declared set.
[[nodiscard]] Expected expected_of_tables(const Job& job, const MapInfo& map,
                                          std::span<const Code> classes,
                                          std::span<const std::string> declared,
                                          const RegionSet* regions);

// A census without regions that has nothing left to do, or null.
[[nodiscard]] PassPointer look_up_whole_map(const Inputs& inputs);

struct AnsweredRegions {
  std::vector<Unsettled> answered;  // In their order.

  // The job's regions without the polygons of those, so that no task comes across them. Null if
  // none was answered.
  std::shared_ptr<const RegionSet> rest;

  bool has_whole_sizes = false;  // If so, its leaves use sum_by_stored_sizes.
};

[[nodiscard]] AnsweredRegions look_up_regions(const Inputs& inputs);

// A pass that only concludes.
[[nodiscard]] PassPointer idle_pass(const Rect& bounds, std::function<Result<Outcome>()> conclude);

// One part, which its lead does itself.
[[nodiscard]] WorkArea idle_work_area(const Rect& bounds);

}  // namespace patchcensus::tables
