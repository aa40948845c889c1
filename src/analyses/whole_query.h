// A small query, as one task. A worker runs every pass of every layer in its own memory, as `run`
// does, and answers with the results' text. So a control node merges and formats nothing.
#pragma once

#include "analyses/inputs.h"

namespace patchcensus {

// Clients and control nodes hold a query's result whole.
inline constexpr uint64_t max_query_result_bytes = uint64_t{128} << 20;
[[nodiscard]] Result<> check_query_result_bytes(uint64_t text_bytes);

// A worker's answer to a piece of any query. It has the layers, and their entries as text.
[[nodiscard]] Result<std::string> query_answer(const Outcome& outcome);
[[nodiscard]] Result<Outcome> outcome_of_query(size_t layers, std::string_view answer);

struct QueryLayers {
  std::vector<size_t> turns;  // Their numbers, in the order in which they are to be computed.
  std::function<Result<Inputs>(size_t layer)> open;

  // If set, and true, that layer has the result of the one whose turn has just ended.
  std::function<bool(size_t ended, size_t layer)> repeats;
};

// `first` is for the first of the layers, which all lie on its grid and share its regions.
[[nodiscard]] std::shared_ptr<const Workload> whole_query(Inputs first, QueryLayers layers);

}  // namespace patchcensus
