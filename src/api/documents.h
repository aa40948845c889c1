// The ledger's records, as clients see them.
#pragma once

#include "base/json.h"
#include "control/scheduling/scheduler.h"
#include "control/tokens.h"

namespace patchcensus {

inline constexpr std::array role_names{"analyst", "admin", "query"};  // In the order of Role.
[[nodiscard]] std::string_view name_of(Role role);

// The document of a map or a set. A token for queries may be public, so it is told no user's name.
[[nodiscard]] Json as_shown_to(const Caller& caller, Json document);

[[nodiscard]] Json document_of_request(const std::string& text);
[[nodiscard]] Json document_of(const JobStatus& status);
[[nodiscard]] Json document_of(const Stored<MapRecord>& stored, const Runner& runner);
[[nodiscard]] Json document_of(const Stored<RegionSetRecord>& stored);
[[nodiscard]] Json document_of(const TokenRecord& token);

// A map as the list of all maps has it: without its legend. One user's legends can take 40 MB,
// which every other user would have to wait for.
[[nodiscard]] Json entry_of(const Stored<MapRecord>& stored, const Runner& runner);

}  // namespace patchcensus
