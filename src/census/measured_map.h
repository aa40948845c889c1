// A map as one job measures it, and what that job may ask of a map that its projection distorts.
//
// A map that is opened is measured on the ground, and lacks the sizes that its projection spoils
// anywhere. A job with a window needs them only there. With --map-units it takes the map for a
// plane, and nothing is spoiled. That also declares metres for a map that has no unit.
#pragma once

#include "census/job.h"
#include "grid/source.h"

namespace patchcensus {

// Requires: the job's window lies on the map.
[[nodiscard]] MapInfo as_measured_by(const Job& job, MapInfo map);

// The same cells with that info. On most maps, this is `map` itself.
[[nodiscard]] std::shared_ptr<const CellSource> as_measured_by(
    const Job& job, std::shared_ptr<const CellSource> map);

// The rest take a map as the job measures it.

// Refuses `what`, such as "the metric te", if it relies on any size that the projection spoils.
[[nodiscard]] Result<> check_unspoiled(const Sizes& relied_on, std::string_view what,
                                       const MapInfo& map);

// Does so for each metric that the job names, and for its options.
[[nodiscard]] Result<> check_nothing_spoiled(const Job& job, const MapInfo& map);

// Why some of the job's figures are empty, or far from those on the ground. Empty if none are.
[[nodiscard]] std::string warning_about_sizes(const Job& job, const MapInfo& map);

}  // namespace patchcensus
