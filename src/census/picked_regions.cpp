#include "census/picked_regions.h"

#include <algorithm>

namespace patchcensus {
namespace {

constexpr size_t max_picked = 5'000;

// Districts are often named by a code, which a client may hold as a number.
bool is_name(const Json& value) {
  return value.is_number_integer() || (value.is_string() && value != "");
}

Json as_list(const Json& value) {
  return value.is_array() ? value : Json::array({value});
}

}  // namespace

Option region_option() {
  const Json one = {{"type", {"string", "integer"}}};
  const OptionType type{
      .name = "region_names",
      .placeholder = "NAME",
      .schema = {{"type", {"string", "integer", "array"}}, {"items", one}},
      .check =
          [](const Json& value) {
            const Json names = as_list(value);
            return must_be(
                !names.empty() && names.size() <= max_picked && std::ranges::all_of(names, is_name),
                fmt::format("a region's name, or a list of up to {}", max_picked));
          },
      .from_text = [](std::string_view text) { return Json::array({text}); },
      .repeats = true};
  return {.name = "region",
          .type = type,
          .help = "Counts only the regions with these names, out of a file or a set of regions."};
}

std::vector<std::string> names_picked_by(const Job& job) {
  std::set<std::string> names;
  for (const Json& each : as_list(job.request.at("region"))) {
    names.insert(each.is_string() ? each.get<std::string>() : each.dump());
  }
  return {names.begin(), names.end()};
}

RegionsByName::RegionsByName(RegionLayer layer) : layer_(std::move(layer)) {
  for (size_t i = 0; i < layer_.regions.size(); ++i) position_of_[layer_.regions[i].name] = i;
}

Result<RegionLayer> RegionsByName::picked_by(const Job& job) const {
  std::set<size_t> positions;
  for (const std::string& name : names_picked_by(job)) {
    const auto found = position_of_.find(name);
    if (found == position_of_.end()) {
      return fail(Problem::bad_input, "No region has '{}' in its field '{}'; name one that does{}.",
                  name.substr(0, max_region_name_bytes), job.region_field,
                  layer_.regions.empty() ? "" : ", such as '" + layer_.regions.front().name + "'");
    }
    positions.insert(found->second);
  }
  RegionLayer picked{.crs = layer_.crs, .warnings = layer_.warnings};
  for (const size_t position : positions) picked.regions.push_back(layer_.regions[position]);
  return picked;
}

Result<RegionLayer> regions_picked_by(const Job& job, RegionLayer layer) {
  if (!picks_regions(job)) return layer;
  return RegionsByName(std::move(layer)).picked_by(job);
}

}  // namespace patchcensus
