#include "census/legend_rules.h"

#include "base/some_of.h"
#include "census/earlier_imports.h"
#include "grid/known_legends.h"

namespace patchcensus {
namespace {

// Empty for a legend from a file.
std::string product_of(const Job& job) {
  const auto legend = job.request.find("legend");
  return legend != job.request.end() && legend->is_string() ? legend->get<std::string>() : "";
}

bool is_left_out(Code code, const std::map<Code, Code>& rules) {
  return !is_class(code) || (rules.contains(code) && !is_class(rules.at(code)));
}

struct Match {
  std::vector<Code> named;
  std::vector<Code> lacking;
};

Match match_of(const Job& job, std::span<const Code> classes) {
  const Reclass& reclass = job.asked_reclass();
  Match match;
  for (const Code code : classes) {
    if (is_left_out(code, reclass.singles) || is_left_out(code, reclass.of_legend)) continue;
    (job.legend.contains(code) ? match.named : match.lacking).push_back(code);
  }
  return match;
}

}  // namespace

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

Result<> compare_legend(Job& job, const CellSource& map) {
  const auto& classes = map.info().sampled_classes;
  TRY(check_earlier_import(job, map.info(), classes));
  if (job.legend.empty()) return {};
  const auto [named, lacking] = match_of(job, classes);
  const Reclass& reclass = job.asked_reclass();
  const auto dropped = std::ranges::find_if(classes, [&](Code code) {
    return reclass.of_legend.contains(code) && !reclass.singles.contains(code);
  });
  if (dropped != classes.end() && lacking.size() > named.size() && !product_of(job).empty()) {
    return fail(Problem::bad_input,
                "The legend {0} would leave out {1} as no-data, but it lacks most of the map's "
                "classes: {2}; choose the map's own legend, or confirm with --reclass {1}=nodata.",
                product_of(job), *dropped, some_of(lacking));
  }
  if (shows_own_classes(job)) return {};
  for (std::string& warning : warnings_about_legend(job, classes)) {
    if (std::ranges::count(job.warnings, warning) == 0) job.warnings.push_back(std::move(warning));
  }
  return {};
}

bool shows_own_classes(const Job& job) {
  return job.request.value("kind", "census") == "census" && !job.has_regions() &&
         !job.request.contains("reclass") && job.group_names.empty();
}

// A file may name only the classes that matter to the user, but a product's legend is complete.
std::vector<std::string> warnings_about_legend(const Job& job, std::span<const Code> classes) {
  const auto [named, lacking] = match_of(job, classes);
  if (job.legend.empty() || lacking.empty()) return {};
  if (const std::string product = product_of(job); !product.empty()) {
    return {fmt::format(
        "The legend {} lacks some of the map's classes: {}; check that it is the map's own.",
        product, some_of(lacking))};
  }
  if (!named.empty()) return {};
  return {
      fmt::format("The legend has none of the classes here: {}; check that it is the map's own.",
                  some_of(lacking))};
}

Result<> check_no_background(const Job& job, std::string_view what) {
  if (!job.asked_reclass().makes_background()) return {};
  return fail(Problem::bad_input,
              "{} cannot have background, which only a census knows; reclass {} to nodata "
              "or to a class of their own.",
              what,
              job.asked_reclass().merged_into().contains(background_code)
                  ? "those cells"
                  : "the codes that the legend calls background");
}

}  // namespace patchcensus
