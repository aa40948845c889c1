// Moves a request's edits, barriers and mask onto its maps, once for each grid.
#pragma once

#include "control/admission/placer.h"

namespace patchcensus {

using FactsOfFolder =
    std::function<Result<std::shared_ptr<const MapFacts>>(const std::string& folder)>;

using TextOfSet =
    std::function<Result<std::shared_ptr<const std::string>>(const RegionSetRecord& set)>;

// The tail of the request (analyses/request_tail.h), or null if it changes no cells. This blocks.
[[nodiscard]] Result<std::shared_ptr<const std::string>> place_changes_of(
    const Placing& placing, const TextOfSet& text_of, const FactsOfFolder& facts_of,
    const Reserve& reserve);

}  // namespace patchcensus
