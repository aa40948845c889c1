#include "metrics/median_search.h"

#include <algorithm>
#include <utility>

namespace patchcensus {
namespace {

// Sorting values into a histogram copies it, so at least as many wait as it has bounds.
constexpr size_t least_values_waiting = 1024;
constexpr size_t most_values_waiting = UINT16_MAX;

// How many values one variable has in a class or the landscape.
struct Population {
  uint64_t count = 0;
  uint64_t zeros = 0;  // Patches without a core, which are in no histogram.
};

Population population_of(const MedianKey& key, const Totals& totals) {
  const auto [subject, variable] = key;
  Population all;
  for (const auto& [code, of_class] : totals.classes) {
    if (code == background_code || (subject != no_data && subject != code)) continue;
    if (variable < patch_metric_count) {
      all.count += of_class.patches;
    } else if (variable >= first_measure_variable) {
      const auto measured = totals.measured.find({code, variable - first_measure_variable});
      all.count += measured == totals.measured.end() ? 0 : measured->second.patches;
    } else {
      const auto cores = totals.cores.find(code);
      const bool has_cores = cores != totals.cores.end();
      const bool of_cores = variable == variable_of(disjunct_size);
      all.count += !of_cores ? of_class.patches : has_cores ? cores->second.cores : 0;
      if (!of_cores) all.zeros += of_class.patches - (has_cores ? cores->second.patches : 0);
    }
  }
  return all;
}

Result<> narrow_one(const MedianKey& key, const ValueRange& range, Totals& totals) {
  const Population all = population_of(key, totals);
  ValueHistogram& histogram = totals.values[key];
  if (all.zeros + histogram.count() != all.count) {
    return fail(Problem::failed,
                "The values counted for a median do not add up; please report this as a bug.");
  }
  if (all.count == 0) return {};
  const auto range_of = [&](uint64_t rank) {
    return rank < all.zeros ? ValueRange{0, 0} : histogram.range_of_rank(rank - all.zeros);
  };
  const ValueRange lower = range_of((all.count - 1) / 2);
  const ValueRange upper = range_of(all.count / 2);
  const double median = (lower.least + upper.least) / 2;
  totals.medians[key] =
      lower.is_one_value() && upper.is_one_value()
          ? ValueRange{median, median}
          : ValueRange{std::max(lower.least, range.least), std::min(upper.most, range.most)};
  return {};
}

size_t bounds_in(const MedianHistograms& histograms) {
  size_t bounds = 0;
  for (const auto& [key, histogram] : histograms) bounds += histogram.size();
  return bounds;
}

}  // namespace

const MedianSearch* MedianSearches::in(uint32_t region) const {
  if (is_first_pass) return &first;
  const auto found = later.find(region);
  return found == later.end() ? nullptr : &found->second;
}

void thin(MedianHistograms& histograms, size_t most_bounds) {
  if (bounds_in(histograms) <= most_bounds) return;
  std::vector<ValueHistogram*> by_size;
  for (auto& [key, histogram] : histograms) by_size.push_back(&histogram);
  std::ranges::stable_sort(by_size, {}, &ValueHistogram::size);
  for (size_t left = by_size.size(); ValueHistogram * histogram : by_size) {
    histogram->thin(most_bounds / left--);
    most_bounds -= std::min(most_bounds, histogram->size());
  }
}

void limit_memory(MedianHistograms& histograms, const MedianSearch& search) {
  if (bounds_in(histograms) > 2 * search.bounds_held) thin(histograms, search.bounds_held);
}

Result<> narrow(const MedianSearch& search, Totals& totals) {
  for (const auto& [key, range] : search.ranges) TRY(narrow_one(key, range, totals));
  for (const size_t variable : search.variables) {
    if (!search.is_first_pass()) break;
    for (const auto& [code, of_class] : totals.classes) {
      if (code == background_code) continue;
      TRY(narrow_one({code, variable}, {}, totals));
      totals.values[{no_data, variable}] += totals.values[{code, variable}];
    }
    TRY(narrow_one({no_data, variable}, {}, totals));
  }
  totals.values.clear();
  return {};
}

MedianRanges still_sought(MedianRanges medians) {
  std::erase_if(medians, [](const auto& entry) { return entry.second.is_one_value(); });
  return medians;
}

ValueCounter::Targets ValueCounter::targets_of(Code code) {
  const auto target_for = [&](const MedianKey& key) -> Target* {
    const auto sought = search_.ranges.find(key);
    if (search_.is_first_pass() ? key.first == no_data : sought == search_.ranges.end()) {
      return nullptr;
    }
    Target& target = targets_[key];
    if (!search_.is_first_pass()) target.range = sought->second;
    target.histogram = &histograms_[key];
    return &target;
  };
  Targets targets;
  if (code == background_code) return targets;
  for (const size_t variable : search_.variables) {
    targets.resize(std::max(targets.size(), variable + 1));
    targets[variable] = {target_for({code, variable}), target_for({no_data, variable})};
  }
  return targets;
}

void ValueCounter::add(const Targets& targets, size_t first_variable,
                       std::span<const Int128> values, uint64_t times) {
  for (size_t i = 0; i < values.size() && first_variable + i < targets.size(); ++i) {
    // Both round alike, but the first is one instruction and the second a call.
    const auto narrow = static_cast<int64_t>(values[i]);
    const double value =
        narrow == values[i] ? static_cast<double>(narrow) : static_cast<double>(values[i]);
    for (Target* target : targets[first_variable + i]) {
      if (target != nullptr) add(*target, value, times);
    }
  }
}

void ValueCounter::add(Target& target, double value, uint64_t times) {
  value = std::min(std::max(value, target.range.least), target.range.most);
  // Fibonacci hashing: the top bits of the product depend on all bits of the value.
  uint16_t& place = target.recent[std::bit_cast<uint64_t>(value) * 0x9e3779b97f4a7c15 >> 56];
  if (place < target.waiting.size() && target.waiting[place].value == value) {
    target.waiting[place].times += times;
    return;
  }
  place = static_cast<uint16_t>(target.waiting.size());
  target.waiting.push_back({value, times});
  if (place < std::clamp(target.histogram->size(), least_values_waiting, most_values_waiting))
    return;
  target.histogram->add(target.waiting);
  target.waiting.clear();
  limit_memory(histograms_, search_);
}

MedianHistograms ValueCounter::take() {
  for (auto& [key, target] : targets_) target.histogram->add(target.waiting);
  targets_.clear();
  return std::exchange(histograms_, {});
}

}  // namespace patchcensus
