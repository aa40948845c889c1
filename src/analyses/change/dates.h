// The two maps of a change job, and the census of each.
#pragma once

#include "analyses/analysis.h"

namespace patchcensus {

enum Date : uint8_t { before, after };
inline constexpr std::array<Date, 2> both_dates{before, after};

template <class T>
using ByDate = std::array<T, 2>;

inline constexpr ByDate<const char*> date_names{"before", "after"};

// Those of a plain census of that date's map, without any output.
[[nodiscard]] Inputs inputs_at(Date date, Inputs inputs);

struct CensusStage {
  Date date = before;
  // If this census needs another pass, its Outcome::next_pass begins with this name.
  std::string name;
  std::string next;  // The Outcome::next_pass of its last pass.
};

// One pass of that date's census, which may take several. The last leaves its result in the store.
[[nodiscard]] Result<PassPointer> census_pass_of(const Inputs& inputs, const CensusStage& stage,
                                                 std::string_view carried);

// The result that those passes have left.
[[nodiscard]] Result<Json> stored_census(Date date, const Inputs& inputs);

}  // namespace patchcensus
