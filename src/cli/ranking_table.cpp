#include "cli/ranking_table.h"

#include <cmath>

#include "cli/table.h"
#include "metrics/catalogue.h"

namespace patchcensus {

std::string ranking_table(const ResultDocument& result, std::string (*text_of)(const Json&)) {
  constexpr size_t most_metrics = 6;
  const Json& run = result.json.at("run");
  const Json& if_absent = run.at("absent_class").at("metrics");
  const bool is_of_class = run.contains("ranked_class") && !if_absent.empty();
  // A metric that no class has, such as shdi, is that of the landscape.
  const auto metrics_in = [&](const Json& census) {
    Json metrics = census.at("landscape").at("metrics");
    if (!is_of_class) return metrics;
    metrics.update(if_absent);
    for (const Json& each : census.at("classes")) {
      if (each.at("class") == run["ranked_class"]) metrics.update(each.at("metrics"));
    }
    return metrics;
  };
  const Json baseline = metrics_in(result.json.at("baseline"));
  std::vector<std::string> names{"mesh", "np", "lpi", "ed", "pland"};
  if (const auto asked =
          select_metrics(run.at("job").value("metrics", names), /*with_cores=*/true)) {
    names.clear();
    for (const Metric* metric : *asked) names.push_back(metric->name);
  }
  std::erase_if(names, [&](const std::string& name) { return !baseline.contains(name); });
  names.resize(std::clamp<size_t>(names.size(), 1, most_metrics));

  std::multimap<double, TableRow, std::greater<>> by_gain;
  const auto row_of = [&](const std::string& name, const Json& metrics, const Json& gain) {
    TableRow row{name, text_of(gain)};
    for (const std::string& each : names) row.push_back(text_of(metrics.value(each, Json())));
    return row;
  };
  const Json before = baseline.value(names.front(), Json());
  for (const std::string& entry : result.regions) {
    const Json candidate = Json::parse(entry);
    const Json metrics = metrics_in(candidate);
    const Json after = metrics.value(names.front(), Json());
    const bool is_known = before.is_number() && after.is_number();
    const double gain = is_known ? after.get<double>() - before.get<double>() : -HUGE_VAL;
    by_gain.emplace(gain,
                    row_of(candidate.at("candidate"), metrics, is_known ? Json(gain) : Json()));
  }
  std::vector<TableRow> rows{{"candidate", "change in " + names.front()},
                             row_of("(none)", baseline, 0)};
  rows.front().insert(rows.front().end(), names.begin(), names.end());
  for (auto& [gain, row] : by_gain) rows.push_back(std::move(row));
  return fmt::format("{}\nMetrics of {}, in {:.2f} s\n", format_table(std::move(rows), "l"),
                     is_of_class ? "class " + run["ranked_class"].dump() : "the landscape",
                     run.value("seconds", 0.0));
}

}  // namespace patchcensus
