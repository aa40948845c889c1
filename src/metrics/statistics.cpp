#include "metrics/statistics.h"

#include <algorithm>
#include <cmath>
#include <span>

namespace patchcensus {
namespace {

// Nothing if the sample's spread has all its values, which is quicker to ask.
std::optional<Moments> huge_moments(const Sample& sample) {
  if (sample.huge.empty()) return std::nullopt;
  return moments_of(sample.count, sample.spread, sample.huge);
}

// These are in the sample's fixed point, and require at least one value.
double mean(const Sample& sample) {
  const auto all = huge_moments(sample);
  return (all ? all->sum : static_cast<double>(sample.spread.sum)) /
         static_cast<double>(sample.count);
}

double weighted_mean(const Sample& sample) {
  const auto all = huge_moments(sample);
  return (all ? all->area_weighted_sum : to_double(sample.spread.area_weighted_sum)) /
         static_cast<double>(sample.size);
}

double deviation(const Sample& sample) {
  const Spread& spread = sample.spread;
  const auto all = huge_moments(sample);
  const auto count = static_cast<double>(sample.count);
  return std::sqrt(all ? all->scaled_variance
                       : scaled_covariance(sample.count, spread.squares, spread.sum, spread.sum)) /
         (sample.follows_fragstats ? count : std::sqrt(count * (count - 1)));
}

double variation(const Sample& sample) {
  const double average = mean(sample);
  return average == 0 && sample.follows_fragstats ? 0 : 100 * deviation(sample) / average;
}

double range(const Sample& sample) {
  const auto all = huge_moments(sample);
  return all ? all->range : static_cast<double>(sample.spread.most - sample.spread.least);
}

// Counting from 0. Each round keeps the half of the entries that holds the rank, so none is sorted.
double value_of_rank(std::span<ValueCounts::value_type> counts, uint64_t rank) {
  while (counts.size() > 1) {
    const auto lower = counts.first(counts.size() / 2);
    std::ranges::nth_element(counts, lower.end(), {}, &ValueCounts::value_type::first);
    uint64_t in_lower = 0;
    for (const auto& [value, count] : lower) in_lower += count;
    counts = rank < in_lower ? lower : counts.subspan(lower.size());
    if (rank >= in_lower) rank -= in_lower;
  }
  return !counts.empty() && rank < counts[0].second ? static_cast<double>(counts[0].first)
                                                    : undefined;
}

double median(const Sample& sample) {
  if (sample.median) return *sample.median;
  ValueCounts counts = sample.list_values();
  const double lower = value_of_rank(counts, (sample.count - 1) / 2);
  return sample.count % 2 == 1 ? lower : (lower + value_of_rank(counts, sample.count / 2)) / 2;
}

struct Statistic {
  double (*of)(const Sample&);
  const char* suffix;
  const char* title;
  const char* definition;
};

constexpr std::array<Statistic, 6> statistics{{
    {mean, "mn", "mean", "The mean"},
    {weighted_mean, "am", "area-weighted mean", "The mean, weighted by area,"},
    {deviation, "sd", "deviation of", "The standard deviation, dividing by the count,"},
    {variation, "cv", "variation of", "The standard deviation as a share of the mean"},
    {range, "ra", "range of", "The greatest less the least"},
    {median, "md", "median", "The exact median"},
}};

}  // namespace

void add_statistics(const Metric& variable, size_t number,
                    const std::function<Sample(const Subject&, const Landscape&)>& sample_of,
                    std::vector<Metric>& metrics) {
  for (const Statistic& statistic : statistics) {
    const bool relative = statistic.of == variation;
    Metric& metric = metrics.emplace_back(variable);
    metric.name = fmt::format("{}_{}", variable.name, statistic.suffix);
    metric.unit = relative ? "%" : variable.unit;
    metric.title = fmt::format("{} {}", statistic.title, variable.title);
    metric.definition = fmt::format("{} of {}.", statistic.definition, variable.definition);
    metric.formula = [=](const Subject& subject, const Landscape& land) {
      Sample sample = sample_of(subject, land);
      sample.follows_fragstats = land.size_metrics.follows_fragstats();
      const auto found =
          land.medians.find({subject.code.value_or(no_data), sample.stands_for.value_or(number)});
      if (found != land.medians.end()) sample.median = found->second.least;
      return sample.count == 0 ? undefined : statistic.of(sample) * (relative ? 1 : sample.unit);
    };
    // A change of scale cancels in a ratio, unless the variable takes logarithms and has no unit.
    // But a measure that needs metres has no values at all without them.
    metric.needs_metres = variable.needs_metres &&
                          (!relative || variable.unit.empty() || variable.measure.has_value());
    if (statistic.of == median) metric.median_of = number;
  }
}

}  // namespace patchcensus
