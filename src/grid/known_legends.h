// The classes of the common land-cover products, with the names and colours that their makers use.
#pragma once

#include <set>
#include <span>

#include "grid/map_info.h"

namespace patchcensus {

struct KnownLegend {
  std::string name;  // As --legend takes it.
  std::string title;
  Legend legend;
  std::set<Code> no_data_codes;  // In the product's files, which do not always declare them.
};

[[nodiscard]] const std::vector<KnownLegend>& known_legends();

// Whether a legend's name for a value says that it is no-data, as "No data" and "NODATA" do.
[[nodiscard]] bool names_no_data(std::string_view name);

// Whether it says that the value is land cover, unlike those, "Unclassified" or a bare number.
[[nodiscard]] bool names_a_class(std::string_view name);

// Whether a common product has that code for its sea, and all of `land` among its other classes.
// No code counts that is a usual fill too, as 0 and 255 are.
[[nodiscard]] bool is_sea_of_a_product(double value, std::span<const double> land);

// Those that a map with these classes may well follow, the likeliest first.
[[nodiscard]] std::vector<const KnownLegend*> legends_that_fit(const std::set<Code>& classes);

}  // namespace patchcensus
