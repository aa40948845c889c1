#include "metrics/catalogue.h"

#include <algorithm>
#include <cmath>
#include <set>

#include "metrics/measure.h"
#include "metrics/reliance.h"
#include "metrics/wording.h"

namespace patchcensus {
namespace {

bool must_be_named(const Metric& metric) {
  return metric.crosses_borders || metric.name == "eca";
}

bool stands_for(const std::string& name, const Metric& metric,
                const std::vector<std::string>& names, bool with_cores) {
  if (name == metric.name || name == "everything") return true;
  if (must_be_named(metric)) return false;
  if (metric.measure) {
    const auto is_its_group = [&](const std::string& each) {
      return each == "measures" || each == all_measures()[*metric.measure].name;
    };
    if (!metric.median_of) return is_its_group(name);
    return (name == "all" || name == "medians") && std::ranges::any_of(names, is_its_group);
  }
  if (name == "cores") return metric.needs_cores && !metric.median_of;
  if (metric.needs_cores && !with_cores) return false;
  return name == "all" || name == (metric.median_of ? "medians" : "default");
}

// The names of sets that bring this metric by themselves, in a job that has core areas.
std::vector<std::string> sets_with(const Metric& metric) {
  std::vector<std::string> sets{"default", "cores", "measures", "medians", "all", "everything"};
  std::erase_if(sets, [&](const auto& set) { return !stands_for(set, metric, {set}, true); });
  return sets;
}

}  // namespace

std::optional<double> Metric::value(const Subject& subject, const Landscape& land) const {
  if (!is_defined_on(land.size_metrics.cell())) return std::nullopt;
  const double result = formula(subject, land) + 0.0;  // Adding zero turns -0 into 0.
  return std::isfinite(result) ? std::optional(result) : std::nullopt;
}

const std::vector<Metric>& all_metrics() {
  static const std::vector<Metric> metrics = [] {
    const std::set<std::string> in_cells{"cohesion", "lsi",    "nlsi",      "pladj", "ai",
                                         "clumpy",   "iji",    "contag",    "ent",   "joinent",
                                         "condent",  "mutinf", "relmutinf", "shape", "contig"};
    const std::set<std::string> counts{"np", "pr", "ndca"};
    const std::set<std::string> amounts{"ca",   "pland",    "np",     "pd",   "lpi",
                                        "mesh", "mesh_cbc", "eca",    "te",   "ed",
                                        "cwed", "tca",      "cpland", "ndca", "dcad"};
    std::vector<Metric> all;
    for (const auto& chapter :
         {patch_sum_metrics(), edge_metrics(), diversity_metrics(), patch_statistic_metrics(),
          core_area_metrics(), measure_metrics()}) {
      all.insert(all.end(), chapter.begin(), chapter.end());
    }
    for (Metric& metric : all) {
      metric.counts_cells = in_cells.contains(metric.name.substr(0, metric.name.find('_'))) &&
                            !metric.name.ends_with("_am");
      metric.relies_on = sizes_relied_on_by(metric.name, metric.needs_metres);
      metric.is_count = counts.contains(metric.name);
      metric.is_amount = amounts.contains(metric.name);
    }
    return all;
  }();
  return metrics;
}

Result<std::vector<const Metric*>> select_metrics(const std::vector<std::string>& names,
                                                  bool with_cores) {
  if (names.empty()) return select_metrics({"default"}, with_cores);
  // Each layer of a query asks for the same several times, and a search outlasts a farm's census.
  thread_local std::pair<std::vector<std::string>, bool> last_asked;
  thread_local std::vector<const Metric*> last_selected;
  if (last_asked.first == names && last_asked.second == with_cores) return last_selected;
  std::vector<const Metric*> selected;
  for (const std::string& name : names) {
    bool known = false;
    for (const Metric& metric : all_metrics()) {
      if (!stands_for(name, metric, names, with_cores)) continue;
      known = true;
      if (std::ranges::find(selected, &metric) == selected.end()) selected.push_back(&metric);
    }
    if (!known) {
      return fail(Problem::bad_input,
                  "There is no metric called '{}'; `patchcensus metrics` lists the names.", name);
    }
  }
  last_asked.first.clear();  // In case there is no memory for the next line.
  last_selected = selected;
  last_asked = {names, with_cores};
  return selected;
}

bool may_name_a_median(const std::string& name) {
  return name.ends_with("_md") || name == "medians" || name == "all" || name == "everything";
}

Json describe_metrics() {
  Json list = Json::array();
  for (const Metric& m : all_metrics()) {
    list.push_back({{"name", m.name},
                    {"level", level_text(m.level)},
                    {"unit", m.unit},
                    {"title", m.title},
                    {"definition", m.definition},
                    {"default", !m.median_of && !m.needs_cores && !m.measure && !must_be_named(m)},
                    {"sets", sets_with(m)},
                    {"needs_metres", m.needs_metres},
                    {"needs_cores", m.needs_cores},
                    {"is_amount", m.is_amount},
                    {"counts_cells", m.counts_cells}});
    const Wording theirs = wording_of(m, Convention::landscapemetrics);
    if (theirs == wording_of(m, Convention::fragstats)) continue;
    list.back()["landscapemetrics"] = {
        {"unit", theirs.unit}, {"title", theirs.title}, {"definition", theirs.definition}};
  }
  return list;
}

std::string level_text(Level level) {
  if (level == Level::both) return "class, landscape";
  return level == Level::of_class ? "class" : "landscape";
}

}  // namespace patchcensus
