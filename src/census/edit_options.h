// The options that change a map's cells for one job. src/edits carries them out.
#pragma once

#include "census/job.h"
#include "edits/changes.h"
#include "edits/sieve.h"

namespace patchcensus {

[[nodiscard]] std::vector<Option> edit_options();

// Those that choose the rows of a table by whole patches: at and largest.
[[nodiscard]] std::vector<Option> row_options();

// Whether it has edits, barriers, a mask or the points of `at`.
[[nodiscard]] bool needs_placing(const Json& request);

[[nodiscard]] double barrier_width_of(const Job& job);  // In metres.

struct MaskChoice {
  std::string raster;  // A path, or on a cluster a map's name.
  Reclass rule;        // It makes no-data of the values that are not chosen.
};

// Nothing if the job has no mask.
[[nodiscard]] std::optional<MaskChoice> mask_of(const Job& job);

// Nothing without a minimum mapping unit. It lacks the reclass.
[[nodiscard]] std::optional<Sieve> sieve_of(const Job& job);

inline constexpr const char* whole_area_metric = "whole_area";
[[nodiscard]] bool wants_whole_areas(const Job& job);

// Roughly, the cells that these options have labeled beside the `cells` of the job's window or
// regions.
[[nodiscard]] uint64_t further_cells_of(const Job& job, const MapInfo& map, uint64_t cells,
                                        uint64_t regions);

// Refuses an area that makes no sense on this map.
[[nodiscard]] Result<> check_areas_asked_for(const Job& job, const MapInfo& map);

// Refuses options that make no sense together.
[[nodiscard]] Result<> check_edit_options(const Job& job);

[[nodiscard]] std::set<Code> classes_of_edits(const GivenChanges& given);

// Refuses a width that makes no sense on this map.
[[nodiscard]] Result<> check_changes(const GivenChanges& given, const MapInfo& map);

}  // namespace patchcensus
