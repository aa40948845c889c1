// Whether a copy of the store has all of one folder. It asks for more than control/whole.h: also
// for what only pictures and outlines need, and for the length of each object where that is known,
// since a copy that is broken off leaves a short file.
//
// Something that is missing or short is Problem::damaged. These functions block.
#pragma once

#include "ledger/records.h"
#include "store/store.h"

namespace patchcensus {

[[nodiscard]] Result<> check_copied_map(Store& store, const std::string& folder);
[[nodiscard]] Result<> check_copied_set(Store& store, const RegionSetRecord& set);
[[nodiscard]] Result<> check_copied_result(Store& store, const JobRecord& done);

// Of a pending job.
[[nodiscard]] Result<> check_copied_polygons(Store& store, const JobRecord& job);
[[nodiscard]] Result<> check_copied_upload(Store& store, const JobRecord& import);

}  // namespace patchcensus
