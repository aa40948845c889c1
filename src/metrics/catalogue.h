// Every metric, each defined once: its name, unit, meaning and formula. Results, the help,
// `patchcensus metrics` and docs/reference/metrics.md all come from here.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "base/json.h"
#include "metrics/landscape.h"

namespace patchcensus {

enum class Level { of_class, of_landscape, both };

[[nodiscard]] std::string level_text(Level level);

struct Metric {
  std::string name;
  Level level = Level::both;
  std::string unit;  // Empty for counts and indices.
  std::string title;
  std::string definition;

  // NaN or infinite where the metric is undefined.
  std::function<double(const Subject&, const Landscape&)> formula;

  bool needs_metres = false;  // So a map that cannot be measured has no value for it.
  bool needs_cores = false;   // So it is computed only on request.
  bool counts_cells = false;  // Even on a longitude/latitude map, where their sizes differ.
  bool is_count = false;      // So a result shows it as a whole number.
  bool is_amount = false;     // So it is 0, and not undefined, for a class without cells.

  // The variable, if this is a median. Those cost more, so they are computed only on request.
  std::optional<size_t> median_of;

  // The place in all_measures() of the one that it summarizes. These too come only on request.
  std::optional<size_t> measure;

  bool crosses_borders = false;  // So it is computed only if it is named.

  Sizes relies_on;  // So it has no value where a projection spoils one of these.

  [[nodiscard]] bool is_defined_on(const CellSize& cell) const {
    return (!needs_metres || cell.gives_metres()) && !(relies_on & cell.spoiled).any();
  }
  [[nodiscard]] bool applies_to(const Subject& subject) const {
    return level == Level::both || (level == Level::of_class) == subject.code.has_value();
  }
  [[nodiscard]] std::optional<double> value(const Subject& subject, const Landscape& land) const;
};

[[nodiscard]] const std::vector<Metric>& all_metrics();

// The metrics with these names, in that order and once each. "default" stands for all but the
// medians, and so does an empty list; "medians" and "all" mean what they say. Those three
// take in the core metrics only `with_cores`, and "cores" stands for all of them but the medians.
// A measure's name stands for its statistics, and "measures" for those of every measure; their
// medians come with "medians" or "all". "everything" leaves nothing out.
[[nodiscard]] Result<std::vector<const Metric*>> select_metrics(
    const std::vector<std::string>& names, bool with_cores = false);

[[nodiscard]] bool may_name_a_median(const std::string& name);

// The name, unit and meaning of every metric, as the API lists them.
[[nodiscard]] Json describe_metrics();

// The catalogue's chapters, in a file each.
[[nodiscard]] std::vector<Metric> patch_sum_metrics();
[[nodiscard]] std::vector<Metric> patch_statistic_metrics();
[[nodiscard]] std::vector<Metric> edge_metrics();
[[nodiscard]] std::vector<Metric> diversity_metrics();
[[nodiscard]] std::vector<Metric> core_area_metrics();
[[nodiscard]] std::vector<Metric> measure_metrics();

inline constexpr double undefined = std::numeric_limits<double>::quiet_NaN();

}  // namespace patchcensus
