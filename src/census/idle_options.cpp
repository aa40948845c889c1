#include "census/idle_options.h"

#include <fmt/ranges.h>

#include "census/job.h"
#include "metrics/catalogue.h"

namespace patchcensus {
namespace {

bool is_given(const Json& request, const std::string& name) {
  const auto found = request.find(name);
  return found != request.end() && !found->is_null() && *found != false;
}

// The names of the metrics, measures and tables that it asks for.
Result<std::set<std::string>> figures_in(const Json& request) {
  Json asked = Json::object();
  for (const char* name : {"metrics", "medians", "patch_metrics", "labels", "patches", "polygons",
                           "links", "radius", "gap", "similarity", "contrast", "max_classes"}) {
    if (request.contains(name)) asked[name] = request[name];
  }
  TRY_ASSIGN(const Job job, job_from_json(asked));
  if (const Json metric = request.value("metric", Json()); metric.is_string()) {
    return std::set<std::string>{metric.get<std::string>(), "focal"};
  }
  std::set<std::string> names;
  TRY_ASSIGN(const auto metrics, select_metrics(job.metrics));
  for (const Metric* metric : metrics) names.insert(metric->name);
  for (size_t i = 0; i < all_measures().size(); ++i) {
    if (job.measures.has(i)) names.insert(all_measures()[i].name);
  }
  if (job.patches || job.measures.needs.links) names.insert("table");
  return names;
}

}  // namespace

Result<> check_no_idle_options(const Json& request) {
  static const std::map<std::string, std::vector<std::string>> users{
      {"contrast", {"cwed", "teci", "econ"}},
      {"max_classes", {"rpr"}},
      {"radius", {"prox", "simi", "connect"}},
      {"similarity", {"simi"}}};
  for (const auto& [option, metrics] : users) {
    if (!is_given(request, option)) continue;
    const auto figures = figures_in(request);
    if (!figures) return {};
    const auto is_asked = [&](const std::string& name) { return figures->contains(name); };
    // A radius also makes a moving window round, finds links, and gives the patch table its ids.
    if (option == "radius" && (is_asked("focal") || is_asked("table"))) continue;
    if (std::ranges::any_of(metrics, is_asked)) continue;
    return fail(Problem::bad_input,
                "{} would change nothing, since no metric of this job uses it; leave it out, or "
                "ask for {}{}.",
                flag_named(option), fmt::join(metrics, " or "),
                option == "radius" ? ", or for buffers round points, give --radii" : "");
  }
  return {};
}

tl::unexpected<Error> has_two_kinds_of_regions() {
  return fail(
      Problem::bad_input,
      R"(A job has only one of "regions", "points" and "candidates"; leave the others out.)");
}

}  // namespace patchcensus
