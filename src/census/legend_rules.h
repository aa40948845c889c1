// What a chosen legend says about a map besides names: its codes for no-data, and its background.
#pragma once

#include "census/job.h"
#include "grid/source.h"

namespace patchcensus {

// Refuses a map whose declared no-data value hides a class of the job's legend.
[[nodiscard]] Result<> check_legend(const Job& job, const MapInfo& map);

// Compares the job's legend with the classes of an imported map, or with a sample of a file's.
// Another product's legend is refused if it would leave cells out. Otherwise the job gets a
// warning, unless its result will show all the map's own classes, which tell more than a sample.
[[nodiscard]] Result<> compare_legend(Job& job, const CellSource& map);

// Whether the job is one of those. They call this with the classes of their result.
[[nodiscard]] bool shows_own_classes(const Job& job);
[[nodiscard]] std::vector<std::string> warnings_about_legend(const Job& job,
                                                             std::span<const Code> classes);

// Refuses background, for what has no place for it. `what` begins the sentence.
[[nodiscard]] Result<> check_no_background(const Job& job, std::string_view what);

}  // namespace patchcensus
