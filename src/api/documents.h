// The ledger's records, as clients see them.
#pragma once

#include "base/json.h"
#include "control/scheduling/scheduler.h"

namespace patchcensus {

[[nodiscard]] std::string_view name_of(Role role);

[[nodiscard]] Json document_of_request(const std::string& text);
[[nodiscard]] Json document_of(const JobStatus& status);
[[nodiscard]] Json document_of(const Stored<MapRecord>& stored, const Runner& runner);
[[nodiscard]] Json document_of(const Stored<RegionSetRecord>& stored);
[[nodiscard]] Json document_of(const TokenRecord& token);

}  // namespace patchcensus
