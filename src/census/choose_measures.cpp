#include "census/choose_measures.h"

#include "census/edit_options.h"

namespace patchcensus {
namespace {

bool has_its_option(const MeasureKind& kind, const Job& job) {
  return kind.option.empty() || job.request.contains(kind.option);
}

class Chooser {
 public:
  explicit Chooser(const Job& job) : job_(job) {}

  // Null if the measure is left out.
  Result<MeasureChoice::Item*> include(size_t measure, bool is_named) {
    const MeasureKind& kind = all_measures()[measure];
    if (has_its_option(kind, job_)) return &choice.include(measure, job_.connectivity);
    const std::string flag = flag_named(kind.option);
    if (is_named) return fail(Problem::bad_input, "The metric {} needs {}.", kind.name, flag);
    if (kind.must_be_named) return nullptr;
    std::string warning = fmt::format("There is no {}, because it needs {}.", kind.name, flag);
    if (std::ranges::find(choice.warnings, warning) == choice.warnings.end()) {
      choice.warnings.push_back(std::move(warning));
    }
    return nullptr;
  }

  Result<> add_columns(const std::string& name) {
    std::vector<size_t> measures;
    for (size_t i = 0; name == "all" && i < all_measures().size(); ++i) measures.push_back(i);
    if (measures.empty()) {
      TRY_ASSIGN(measures.emplace_back(), find_measure(name));
    }
    for (const size_t measure : measures) {
      TRY_ASSIGN(auto* const item, include(measure, name != "all"));
      if (item != nullptr) item->in_table = true;
    }
    return {};
  }

  Result<> add_statistic(const Metric& metric) {
    const auto names_it = [&](const std::string& name) {
      return name == metric.name || name == all_measures()[*metric.measure].name;
    };
    TRY_ASSIGN(auto* const item,
               include(*metric.measure, std::ranges::any_of(job_.metrics, names_it)));
    if (item == nullptr) return {};
    item->summarized = true;
    item->for_median |= metric.median_of.has_value();
    return {};
  }

  // Requires: all measures have been added.
  Result<> add_links() {
    if (!job_.request.contains("radius")) {
      return fail(Problem::bad_input,
                  "Links join the patches within some distance; give it, as in --radius 500m.");
    }
    choice.compares_only_kept = !choice.needs.compares_patches();
    choice.needs |= {.cells = true, .whole_patches = true, .neighbours = true, .links = true};
    return {};
  }

  MeasureChoice choice;

 private:
  const Job& job_;
};

}  // namespace

Result<MeasureChoice> choose_measures(const Job& job) {
  if (job.request.contains("patch_metrics") && !job.patches && !job.request.contains("polygons")) {
    return fail(
        Problem::bad_input,
        "--patch-metrics adds columns to the patch table; ask for that with --patches FILE, "
        "or on a cluster with --keep-patches. For statistics, use --metrics.");
  }
  Chooser chooser(job);
  for (const std::string& name : job.request.value("patch_metrics", std::vector<std::string>())) {
    if (name != whole_area_metric && name != "id") TRY(chooser.add_columns(name));
  }
  if (job.request.contains("gap")) {
    chooser.choice.needs |= {.cells = true, .groups = true};
    if (job.patches || job.request.contains("polygons")) TRY(chooser.add_columns("group"));
  }
  TRY_ASSIGN(const auto metrics, select_metrics(job.metrics));
  for (const Metric* metric : metrics) {
    if (metric->measure) TRY(chooser.add_statistic(*metric));
  }
  if (job.labels == LabelWith::measure) {
    TRY(chooser.include(job.painted_measure, /*is_named=*/true));
    chooser.choice.needs |= {.cells = true, .whole_patches = true};  // Its values go down by name.
  }
  if (job.request.contains("links")) TRY(chooser.add_links());
  if (job.request.contains("polygons")) chooser.choice.needs |= {.cells = true, .outlines = true};
  return std::move(chooser.choice);
}

}  // namespace patchcensus
