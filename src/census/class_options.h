// The types of the options that say what the classes are: a reclass, named groups and a legend.
#pragma once

#include "census/option.h"
#include "grid/map_info.h"
#include "grid/reclass.h"

namespace patchcensus {

[[nodiscard]] OptionType reclass_rules();  // {"10": 1, "20..40": 2, "*": null}, or "10=1,..."
[[nodiscard]] Reclass reclass_from(const Json& value);

// Groups are numbered from 1, in order. A class that is in none becomes no-data.
struct Groups {
  Reclass reclass;
  std::vector<std::string> names;
};
// {"forest": [10, "20..40"]}, or [{"name": "forest", "classes": [10, "20..40"]}]
[[nodiscard]] OptionType named_groups();
[[nodiscard]] Groups groups_from(const Json& value);
// For a client, whose parser may sort an object's keys. JavaScript does so if they are numbers.
[[nodiscard]] Json with_groups_as_a_list(Json request);

// A product's name, or {"10": {"name": "Forest", "colour": "#006400"}}. Only on the command line
// may it name a file, which is read there.
[[nodiscard]] OptionType legend_of_classes();
[[nodiscard]] Legend legend_from(const Json& value);
// For Reclass::of_legend. An entry may have "background": true.
[[nodiscard]] std::map<Code, Code> rules_of_legend(const Json& value);
[[nodiscard]] Json json_of(const Legend& legend);

// The value that "legend", "reclass" or "group" would get from a file of this name and text. It
// touches neither a disk nor GDAL, so a node may call it.
[[nodiscard]] Result<Json> option_in_table(std::string_view option, const std::string& name,
                                           const std::string& text);

}  // namespace patchcensus
