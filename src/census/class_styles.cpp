#include "census/class_styles.h"

#include "grid/known_legends.h"

namespace patchcensus {

Legend styles_of(const Job& job, const MapInfo& map) {
  Legend own = map.legend;
  for (const auto& [code, style] : job.legend) {
    if (!style.name.empty()) own[code].name = style.name;
    if (!style.colour.empty()) own[code].colour = style.colour;
  }
  const Reclass& reclass = job.asked_reclass();
  if (job.group_names.empty()) {
    for (const Code code : reclass.merged_into()) own.erase(code);
    return own;
  }
  Legend groups;
  for (Code i = 0; i < std::ssize(job.group_names); ++i) groups[i + 1].name = job.group_names[i];
  for (const auto& [code, style] : own) {
    const Code group = reclassed(reclass, code);
    if (!is_class(group) || group == reclass.others || !groups[group].colour.empty()) continue;
    groups[group].colour = style.colour;
  }
  if (groups.contains(*reclass.others)) groups[*reclass.others].colour = "#d9d9d9";
  return groups;
}

std::vector<std::string> legends_to_suggest(const Job& job, const MapInfo& map,
                                            const std::set<Code>& classes) {
  const auto has_name = [](const auto& entry) { return !entry.second.name.empty(); };
  if (!job.legend.empty() || !job.asked_reclass().empty() ||
      std::ranges::any_of(map.legend, has_name)) {
    return {};
  }
  std::vector<std::string> names;
  for (const KnownLegend* known : legends_that_fit(classes)) names.push_back(known->name);
  return names;
}

}  // namespace patchcensus
