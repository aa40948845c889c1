// The options that change a map's cells for one job. src/edits carries them out.
#pragma once

#include "census/job.h"
#include "edits/changes.h"
#include "edits/sieve.h"

namespace patchcensus {

[[nodiscard]] std::vector<Option> edit_options();

// Those that choose the rows of a table by whole patches: at and largest.
[[nodiscard]] std::vector<Option> row_options();

// Whether it has edits, barriers, overlays or the points of `at`.
[[nodiscard]] bool needs_placing(const Json& request);

[[nodiscard]] double barrier_width_of(const Job& job);  // In metres.

// An overlay as a request names it, so without its cells.
struct OverlayChoice : Overlay {
  std::string raster;   // A path, or on a cluster a map's name.
  std::string classes;  // As they were written, with their colon.

  // As the option has it, with other words before the class that it burns.
  [[nodiscard]] std::string text_with(const std::string& raster_and_classes) const;

  // The checks of a mask serve the others too. This says which raster their error is about.
  [[nodiscard]] Error about(Error error) const;
};

// The mask, the loss until the last of its years, and the burns, in that order.
[[nodiscard]] std::vector<OverlayChoice> overlays_of(const Job& job);

// Nothing if the job has no mask.
[[nodiscard]] std::optional<OverlayChoice> mask_of(const Job& job);

// Each is a layer. Empty if the request has none.
[[nodiscard]] std::vector<std::string> years_of(const Json& request);

// Leaves a request with what the layer of that year is to count.
void end_years_at(const std::string& year, Json& request);

[[nodiscard]] Result<> check_one_map_for_years(const Json& request, size_t maps);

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

[[nodiscard]] std::set<Code> classes_of_edits(const GivenChanges& given,
                                              std::span<const OverlayChoice> overlays);

// Refuses a width that makes no sense on this map.
[[nodiscard]] Result<> check_changes(const GivenChanges& given, const MapInfo& map);

}  // namespace patchcensus
