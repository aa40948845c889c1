// What a job's classes are called, and their colours.
#pragma once

#include "census/job.h"

namespace patchcensus {

// Of the classes after the reclass. The job's legend comes before the map's own. A class keeps its
// name only if no other is merged into it, and a group takes the colour of its lowest named class.
[[nodiscard]] Legend styles_of(const Job& job, const MapInfo& map);

// The names of the known legends that fit these classes, if they are the map's own and unnamed.
[[nodiscard]] std::vector<std::string> legends_to_suggest(const Job& job, const MapInfo& map,
                                                          const std::set<Code>& classes);

}  // namespace patchcensus
