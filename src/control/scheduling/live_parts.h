// A running job's parts as a heartbeat carries them to the other control nodes: JSON arrays of
// whole numbers, at about 55 bytes a part.
#pragma once

#include <string>
#include <vector>

#include "cluster/runner.h"

namespace patchcensus {

// Keeps milliseconds and whole percents.
[[nodiscard]] std::string encode_parts(const std::vector<PartRecord>& parts);

// They are only for show, so what cannot be read is none.
[[nodiscard]] std::vector<PartRecord> decode_parts(const std::string& text);

}  // namespace patchcensus
