// The classes of the common land-cover products, with the names and colours that their makers use.
#pragma once

#include <set>

#include "grid/map_info.h"

namespace patchcensus {

struct KnownLegend {
  std::string name;  // As --legend takes it.
  std::string title;
  Legend legend;
};

[[nodiscard]] const std::vector<KnownLegend>& known_legends();

// Those that a map with these classes may well follow, the likeliest first.
[[nodiscard]] std::vector<const KnownLegend*> legends_that_fit(const std::set<Code>& classes);

}  // namespace patchcensus
