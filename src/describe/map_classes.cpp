#include "describe/map_classes.h"

#include <numeric>

namespace patchcensus {
namespace {

bool is_a_code(double value) {
  return value >= min_code && value <= max_code && value == std::floor(value);
}

}  // namespace

bool MapClasses::source_may_hold(double value) const {
  if (source.is_range && (value < source.values.front() || value > source.values.back()))
    return false;
  if (!source.is_range && !source.values.empty())
    return std::ranges::binary_search(source.values, value);
  if (const auto code = rules.target_of(value)) return !is_class(*code) || may_hold(*code);
  return is_a_code(value) && may_hold(static_cast<Code>(value));
}

Legend MapClasses::names_in_use() const {
  Legend used = names;
  std::erase_if(used, [&](const auto& each) { return !has_unseen_names && !may_hold(each.first); });
  return used;
}

MapClasses classes_of_map(const MapInfo& map, std::span<const Code> held) {
  MapClasses classes{.rules = parse_reclass(map.recoding.rules).value_or(Reclass()),
                     .source = map.recoding.source,
                     .held = std::set<Code>(held.begin(), held.end()),
                     .names = map.legend,
                     .left_out = {map.recoding.left_out.begin(), map.recoding.left_out.end()},
                     .is_no_data_stated = map.nodata.is_stated};
  classes.held->erase(no_data);
  classes.left_out.erase(no_data);
  for (const Code code : classes.left_out) classes.rules.of_legend[code] = no_data;
  const std::set<Code> made = classes.rules.merged_into();
  for (const double value : map.nodata.values) {
    if (is_a_code(value) && !made.contains(static_cast<Code>(value)))
      classes.file_no_data.insert(static_cast<Code>(value));
  }
  return classes;
}

std::set<double> values_named_in(const Reclass& rules) {
  std::set<double> values;
  for (const auto& [from, to] : rules.singles) values.insert(from);
  for (const Reclass::Range& range : rules.ranges) values.insert({range.low, range.high});
  std::erase_if(values, [](double value) { return std::isinf(value); });
  return values;
}

std::vector<double> values_around(const std::set<double>& marks) {
  std::set<double> whole{0};
  for (const double value : marks) whole.insert({std::ceil(value) - 1, std::floor(value) + 1});
  std::vector<double> values(marks.begin(), marks.end());
  std::ranges::set_difference(whole, marks, std::back_inserter(values));
  for (size_t i = 1; i < marks.size(); ++i)
    values.push_back(std::midpoint(values[i - 1], values[i]));
  return values;
}

std::set<double> marks_of(const MapClasses& map) {
  std::set<double> marks = values_named_in(map.rules);
  marks.insert(map.source.values.begin(), map.source.values.end());
  if (map.held) marks.insert(map.held->begin(), map.held->end());
  return marks;
}

std::string text_of_code(double code) {
  return code == no_data ? "nodata" : fmt::format("{}", code);
}

}  // namespace patchcensus
