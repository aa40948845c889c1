// What is checked of a request's maps, once their manifests have been read.
#pragma once

#include "control/admission/placer.h"

namespace patchcensus {

// It reads the manifest, unless these are its bytes.
[[nodiscard]] Result<std::shared_ptr<const MapFacts>> read_facts(Store& store,
                                                                 const std::string& folder,
                                                                 std::string_view manifest = {});

// A place and a code must each mean one thing in all of them.
[[nodiscard]] Result<> check_maps_agree(const Resolved& resolved, std::span<const PlacedMap> maps);

}  // namespace patchcensus
