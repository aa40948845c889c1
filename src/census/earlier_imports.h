// Up to 0.3.0, an import kept its legend's names, but not the rule that leaves out the legend's
// no-data. Nor did it record its reclass, which may have made such a code a class. So only the user
// can say whether those cells are land.
#pragma once

#include <span>

#include "census/job.h"

namespace patchcensus {

// Whether any cells could make it so.
[[nodiscard]] bool may_have_codes_in_doubt(const MapInfo& map);

// Refuses a job that would count such a code, unless a rule or the job's legend names it.
[[nodiscard]] Result<> check_earlier_import(const Job& job, const MapInfo& map,
                                            std::span<const Code> classes);

// The same for the rule of a mask.
[[nodiscard]] Result<> check_earlier_mask(const Reclass& rule, const MapInfo& mask,
                                          std::span<const Code> classes);

// The same for the codes of the zones that a saved legend has left.
[[nodiscard]] Result<> check_earlier_zones(const MapInfo& map, std::span<const Code> zones);

}  // namespace patchcensus
