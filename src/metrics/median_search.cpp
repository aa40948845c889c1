#include "metrics/median_search.h"

#include <cmath>

#include "merge/summary_bytes.h"

namespace patchcensus {
namespace {

// All the values of one variable in a class or the landscape.
struct Population {
  uint64_t count = 0;
  uint64_t zeros = 0;  // Patches without a core, which are in no histogram.
  ValueHistogram histogram;
};

Population population_of(const MedianKey& key, const Totals& totals, bool is_first_pass) {
  const auto [subject, variable] = key;
  Population all;
  for (const auto& [code, of_class] : totals.classes) {
    if (subject != no_data && subject != code) continue;
    if (variable >= first_measure_variable) {
      const auto measured = totals.measured.find({code, variable - first_measure_variable});
      all.count += measured == totals.measured.end() ? 0 : measured->second.patches;
      continue;
    }
    const CoreTotals cores = totals.cores.contains(code) ? totals.cores.at(code) : CoreTotals();
    const bool of_cores = variable == variable_of(disjunct_size);
    all.count += of_cores ? cores.cores : of_class.patches;
    if (variable >= patch_metric_count && !of_cores) all.zeros += of_class.patches - cores.patches;
  }
  for (const auto& [of, histogram] : totals.values) {
    if (of == key || (is_first_pass && subject == no_data && of.second == variable)) {
      all.histogram += histogram;
    }
  }
  return all;
}

// Variables are in fixed point, so a bucket that spans one whole number holds only that.
std::optional<double> only_value_in(const KeyRange& bucket) {
  const double least = std::ceil(value_of_key(bucket.first));
  return least == std::floor(value_of_key(bucket.last)) ? std::optional(least) : std::nullopt;
}

Result<> narrow_one(const MedianKey& key, const Population& all, MedianSearch& next) {
  const auto bucket_of = [&](uint64_t rank) {
    if (rank < all.zeros) return std::optional(KeyRange{sortable_key(0), sortable_key(0)});
    return all.histogram.bucket_of_rank(rank - all.zeros);
  };
  if (all.count == 0) return {};
  const auto lower = bucket_of((all.count - 1) / 2);
  const auto upper = bucket_of(all.count / 2);
  if (!lower || !upper || all.zeros + all.histogram.count() != all.count) {
    return fail(Problem::failed,
                "The values counted for a median do not add up. If the map did not change "
                "meanwhile, please report this as a bug.");
  }
  const auto low = only_value_in(*lower);
  const auto high = only_value_in(*upper);
  if (low && high) {
    next.found[key] = (*low + *high) / 2;
  } else {
    next.ranges[key] = {lower->first, upper->last};
  }
  return {};
}

}  // namespace

Result<MedianSearch> narrow(const MedianSearch& search, const Totals& totals) {
  std::vector<MedianKey> keys;
  keys.reserve(search.ranges.size());
  for (const auto& [key, range] : search.ranges) keys.push_back(key);
  for (const size_t variable : search.is_first_pass() ? search.variables : std::vector<size_t>()) {
    keys.emplace_back(no_data, variable);
    for (const auto& [code, of_class] : totals.classes) keys.emplace_back(code, variable);
  }
  MedianSearch next = search;
  next.ranges.clear();
  for (const MedianKey& key : keys) {
    TRY(narrow_one(key, population_of(key, totals, search.is_first_pass()), next));
  }
  return next;
}

std::string encode(const MedianSearch& search) {
  Writer out;
  const auto write_all = [&](const auto& entries) {
    out.number(entries.size());
    for (const auto& [key, value] : entries) {
      write_code(out, key.first);
      out.number(key.second);
      out.fixed(value);
    }
  };
  write_all(search.ranges);
  write_all(search.found);
  return out.take();
}

Result<MedianSearch> decode_median_search(std::string_view bytes) {
  Reader in(bytes);
  const auto read_all = [&]<class Value>(std::map<MedianKey, Value>& entries) {
    for (size_t left = in.count(); left > 0 && in.ok(); --left) {
      const MedianKey key{read_code(in), in.number_up_to(variable_count - 1)};
      entries[key] = in.fixed<Value>();
    }
  };
  MedianSearch search;
  read_all(search.ranges);
  read_all(search.found);
  if (in.finished()) return search;
  return fail(Problem::failed, "A task to find medians is malformed; please report this as a bug.");
}

ValueCounter::ValueCounter(const MedianSearch& search, Code code,
                           std::map<MedianKey, ValueHistogram>& into) {
  const auto aim = [&](const MedianKey& key, const KeyRange& range, size_t buckets) {
    targets_.push_back({key.second, range, &into.try_emplace(key, buckets).first->second});
  };
  for (const size_t variable : search.variables) {
    if (search.is_first_pass()) aim({code, variable}, {}, search.first_buckets);
    for (const Code subject : {code, no_data}) {
      const auto open = search.ranges.find({subject, variable});
      if (open != search.ranges.end()) aim(open->first, open->second, search.later_buckets);
    }
  }
}

void ValueCounter::add(size_t first_variable, std::span<const Int128> values,
                       uint64_t times) const {
  for (const auto& [variable, range, histogram] : targets_) {
    if (variable < first_variable || variable >= first_variable + values.size()) continue;
    const Int128 value = values[variable - first_variable];
    // Both round alike, but the first is one instruction and the second a call.
    const auto narrow = static_cast<int64_t>(value);
    const double real = narrow == value ? static_cast<double>(narrow) : static_cast<double>(value);
    histogram->add(sortable_key(real), times, range);
  }
}

}  // namespace patchcensus
