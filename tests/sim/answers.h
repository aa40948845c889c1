// Holds what a job left in the store against the plain labeler, and against the map it was given.
#pragma once

#include "sim/requests.h"
#include "store/store.h"

namespace patchcensus::sim {

// Problem::failed if the answer is wrong, and any other if a fragment of it is not there.
[[nodiscard]] Result<> check_census(Store& store, const std::string& result_folder,
                                    const Request& request, const CellSource& map);
[[nodiscard]] Result<> check_query(const std::string& text, const Request& request,
                                   const CellSource& map);
[[nodiscard]] Result<> check_import(Store& store, const std::string& map_folder,
                                    const CellSource& source);

}  // namespace patchcensus::sim
