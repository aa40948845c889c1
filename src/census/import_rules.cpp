#include "census/import_rules.h"

#include <cmath>
#include <numeric>

namespace patchcensus {
namespace {

using Range = Reclass::Range;

// Nothing if the value is left to the star, or left as it is.
std::optional<Range> rule_for(double value, const Reclass& rules) {
  if (value >= min_code && value <= max_code && value == std::floor(value)) {
    const auto single = rules.singles.find(static_cast<Code>(value));
    if (single != rules.singles.end()) return Range{value, value, false, single->second};
  }
  const auto next = std::ranges::upper_bound(rules.ranges, value, {}, &Range::low);
  if (next == rules.ranges.begin() || !std::prev(next)->holds(value)) return std::nullopt;
  return *std::prev(next);
}

// The rules agree in part, or name the very same values, or are both thresholds. Or one import has
// a rule for a class that the other has left.
bool are_for_one_product(const ImportRules& ours, const ImportRules& theirs) {
  const auto has_open_end = [](const ImportRules& import) {
    return std::ranges::any_of(import.rules().ranges, [](const Range& range) {
      return std::isinf(range.high - range.low) && is_class(range.to);
    });
  };
  const auto lacks_a_rule_of = [](const ImportRules& one, const ImportRules& other) {
    return std::ranges::any_of(
        one.classes(), [&](Code code) { return one.left(code) && rule_for(code, other.rules()); });
  };
  std::set<double> values = values_named_in(ours.rules());
  std::set<double> of_theirs = values_named_in(theirs.rules());
  if (values == of_theirs || (has_open_end(ours) && has_open_end(theirs)) ||
      lacks_a_rule_of(ours, theirs) || lacks_a_rule_of(theirs, ours))
    return true;
  values.merge(of_theirs);
  return std::ranges::any_of(values, [&](double value) {
    const auto one = rule_for(value, ours.rules());
    const auto other = rule_for(value, theirs.rules());
    return one && other && is_class(one->to) && one->to == other->to;
  });
}

// Whether the import numbers its classes from 0 or 1, apart from all that is known of its source.
// Any other class may hold the source's own cells of that value too, as the 10 of 20=10 does.
bool is_a_new_number(Code code, const ImportRules& import) {
  Code next = 1;
  while (next < max_code && import.made(next)) ++next;
  const Code last = std::max<Code>(next, 9);  // A short numbering may have gaps.
  if (code < 0 || code > last) return false;
  for (Code each = 1; each <= last; ++each) {
    const auto rule = rule_for(each, import.rules());
    if (import.left(each) || (rule && is_class(rule->to))) return false;
  }
  return true;
}

// The named values, and then at least one from each gap between them and from beyond them.
std::vector<double> values_to_try(const ImportRules& ours, const ImportRules& theirs) {
  std::set<double> named = values_named_in(ours.rules());
  named.merge(values_named_in(theirs.rules()));
  std::set<double> others{0};
  for (const double value : named) others.insert({std::ceil(value) - 1, std::floor(value) + 1});
  std::vector<double> values(named.begin(), named.end());
  // Unless the rules show that there are fractions, ..29 and ..<30 are the same.
  const auto is_left_to_a_star = [&](double value) {
    return !rule_for(value, ours.rules()) || !rule_for(value, theirs.rules());
  };
  if (std::ranges::any_of(named, [](double value) { return value != std::floor(value); }) ||
      (ours.rules().others && theirs.rules().others &&
       std::ranges::none_of(others, is_left_to_a_star))) {
    for (size_t i = 1; i < values.size(); ++i)
      others.insert(std::midpoint(values[i - 1], values[i]));
  }
  for (const ImportRules* import : {&ours, &theirs}) {
    std::ranges::copy_if(import->classes(), std::inserter(others, others.end()), is_class);
  }
  std::ranges::set_difference(others, named, std::back_inserter(values));
  return values;
}

constexpr double most = std::numeric_limits<double>::max();

// As "30..=1,*=2" and "..30=1,*=2" are, which agree on the only value that they name.
bool are_reversed(const Reclass& ours, const Reclass& theirs) {
  const auto lowest = ours.target_of(-most);
  const auto highest = ours.target_of(most);
  return lowest != highest && lowest == theirs.target_of(most) &&
         highest == theirs.target_of(-most);
}

// Whether the rules give the same classes in the same order, and only their ranges' ends differ.
bool differ_only_in_thresholds(const Reclass& ours, const Reclass& theirs) {
  const auto order_of = [](const Reclass& rules) {
    std::map<double, Code> starts(rules.singles.begin(), rules.singles.end());
    for (const Reclass::Range& range : rules.ranges) starts[range.low] = range.to;
    std::vector<Code> order;
    for (const auto& [value, code] : starts) {
      if (is_class(code)) order.push_back(code);
    }
    return order;
  };
  std::array orders{order_of(ours), order_of(theirs)};
  if (ours.ranges.empty() || theirs.ranges.empty() || are_reversed(ours, theirs)) return false;
  if (ours.others && theirs.others && ours.others != theirs.others) return false;
  // One may spell out what the other leaves to its star.
  if (const auto rest = ours.others ? ours.others : theirs.others) {
    for (auto& order : orders) std::erase(order, *rest);
  }
  const auto is_shared = [&](double value) {
    const auto code = ours.target_of(value);
    return code && std::ranges::count(orders[0], *code) > 0 && code == theirs.target_of(value);
  };
  const auto has_a_shared_end = [&](const Reclass::Range& range) {
    return is_shared(std::max(range.low, -most)) || is_shared(std::min(range.high, most));
  };
  return orders[0] == orders[1] && (std::ranges::any_of(ours.ranges, has_a_shared_end) ||
                                    std::ranges::any_of(theirs.ranges, has_a_shared_end));
}

// Whether the value is in a run of adjacent ranges that cuts up a measurement. That shows in an
// open or excluded end, in a fraction, or in a whole percentage, from 0 or 1 to 100 without a gap.
// 23..25 and 30..100 may well list classes.
bool is_on_a_scale(double value, const Reclass& rules) {
  bool holds = false;
  bool is_scale = false;
  double start = -most;
  double end = -most;
  for (const Range& range : rules.ranges) {
    if (range.low > end + 1) {
      holds = is_scale = false;
      start = range.low;
    }
    const auto is_whole = [](double each) { return std::fmod(each, 1) == 0; };
    holds |= range.holds(value);
    is_scale |= is_class(range.to) && (range.excludes_high || (start <= 1 && range.high == 100) ||
                                       !is_whole(range.low) || !is_whole(range.high));
    if (holds && is_scale) return true;
    end = range.high;
  }
  return false;
}

}  // namespace

std::set<double> values_named_in(const Reclass& rules) {
  std::set<double> values;
  for (const auto& [from, to] : rules.singles) values.insert(from);
  for (const Reclass::Range& range : rules.ranges) values.insert({range.low, range.high});
  std::erase_if(values, [](double value) { return std::isinf(value); });
  return values;
}

ImportRules::ImportRules(std::string_view rules, std::set<Code> classes)
    : rules_(parse_reclass(rules).value_or(Reclass())),
      made_(rules_.merged_into()),
      classes_(std::move(classes)) {}

bool ImportRules::made(double value) const {
  return value >= std::numeric_limits<Code>::min() && value <= std::numeric_limits<Code>::max() &&
         value == std::floor(value) && made_.contains(static_cast<Code>(value));
}

bool ImportRules::named(Code code) const {
  const auto rule = rule_for(code, rules_);
  return rule && std::isfinite(rule->high - rule->low);
}

std::vector<Contradiction> contradictions(const ImportRules& ours, const ImportRules& theirs) {
  const bool is_one_product = are_for_one_product(ours, theirs);
  const auto we_name = values_named_in(ours.rules());
  const auto they_name = values_named_in(theirs.rules());
  // Whether `one`, which has no rule for the value, may hold it as the same land as `other` did.
  const auto may_keep = [&](double value, const ImportRules& one, const ImportRules& other,
                            bool is_named) {
    if (value < min_code || value > max_code || value != std::floor(value)) return false;
    const auto code = static_cast<Code>(value);
    if (one.left(code)) return is_one_product || other.removed(code);
    return is_one_product && (is_named || (one.made(code) && !is_a_new_number(code, one))) &&
           one.may_hold(code);
  };
  std::vector<Contradiction> found;
  for (const double value : values_to_try(ours, theirs)) {
    if (ours.turned(value) == theirs.turned(value)) continue;
    const auto one = ours.rules().target_of(value);
    const auto other = theirs.rules().target_of(value);
    bool counts = is_one_product;
    if (!one) {
      counts = may_keep(value, ours, theirs, they_name.contains(value));
    } else if (!other) {
      counts = may_keep(value, theirs, ours, we_name.contains(value));
    } else if (!rule_for(value, ours.rules()) && !rule_for(value, theirs.rules())) {
      // A star that has caught no cell might as well have been the other's.
      counts &= ours.may_hold(*one) && theirs.may_hold(*other);
    }
    if (counts) {
      found.push_back(
          {value, static_cast<Code>(ours.turned(value)), static_cast<Code>(theirs.turned(value))});
    }
  }
  return found;
}

std::vector<Contradiction> contradictions_besides_thresholds(const ImportRules& ours,
                                                             const ImportRules& theirs) {
  auto found = contradictions(ours, theirs);
  if (!differ_only_in_thresholds(ours.rules(), theirs.rules())) return found;
  std::erase_if(found, [&](const Contradiction& each) {
    const bool is_on_ours = is_on_a_scale(each.value, ours.rules());
    const bool is_on_theirs = is_on_a_scale(each.value, theirs.rules());
    // A rule that lists the value as a class outweighs the other import's scale.
    return (is_on_ours || is_on_theirs) && (is_on_ours || !rule_for(each.value, ours.rules())) &&
           (is_on_theirs || !rule_for(each.value, theirs.rules()));
  });
  return found;
}

}  // namespace patchcensus
