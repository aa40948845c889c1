#include "census/legend_rules.h"

#include "grid/known_legends.h"

namespace patchcensus {

Result<> check_legend(const Job& job, const MapInfo& map) {
  if (map.nodata.is_stated) return {};
  const Reclass& reclass = job.asked_reclass();
  for (const auto& [code, style] : job.legend) {
    if (std::ranges::count(map.nodata.values, code) == 0 || !names_a_class(style.name)) continue;
    const auto rule = reclass.singles.find(code);
    if (rule != reclass.singles.end() && rule->second == no_data) continue;
    if (reclass.of_legend.contains(code)) continue;
    return fail(
        Problem::bad_input,
        "The map declares {0} as no-data, but in the legend {0} is the class '{1}'; read "
        "or import the file with --nodata none to count it, or with --fill {0} to leave it out.",
        code, style.name);
  }
  return {};
}

Result<> check_no_background(const Job& job, std::string_view what) {
  if (!job.asked_reclass().makes_background()) return {};
  return fail(Problem::bad_input,
              "{} cannot have background, which only a census knows; reclass those cells to nodata "
              "or to a class of their own.",
              what);
}

}  // namespace patchcensus
