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

// Those whose codes may show what a map is.
[[nodiscard]] const std::vector<KnownLegend>& known_legends();

// Those, and the ones that apply only when they are named.
[[nodiscard]] const std::vector<KnownLegend>& all_legends();

// Whether a legend's name for a value says that it is no-data, as "NODATA", "Clouds/No Data" and
// "Not observed" do.
[[nodiscard]] bool names_no_data(std::string_view name);

// Whether it says that the value is land cover, unlike those, "Unclassified" or a bare number.
[[nodiscard]] bool names_a_class(std::string_view name);

// Whether a common product has all of `others`, and `value` too. Anyone numbers classes from 1, so
// in a product that does, only its sea counts. No code counts that is a usual fill, as 0 is.
[[nodiscard]] bool is_class_of_a_product(double value, std::span<const double> others);

// Likewise, and it is that product's water.
[[nodiscard]] bool is_water_of_a_product(double value, std::span<const double> others);

// Whether a known product has all of `others`, which are no short count, and none has `value` too.
[[nodiscard]] bool is_lacked_by_a_product(double value, std::span<const double> others);

// The one that a map with these classes follows, unless they could well fit it by chance.
[[nodiscard]] std::vector<const KnownLegend*> legends_that_fit(const std::set<Code>& classes);

}  // namespace patchcensus
