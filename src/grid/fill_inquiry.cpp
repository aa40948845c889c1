#include "grid/fill_inquiry.h"

#include <cfloat>
#include <cmath>

namespace patchcensus {
namespace {

constexpr Code first_code_of_ranges = 1'000;
constexpr Code first_code_of_suspects = 2'000;

// The commonest of them, since a reader has room for only so many classes.
std::vector<double> main_suspects(const FillQuestion& question, const ValueTally& all) {
  constexpr size_t most = 32;
  std::vector<double> suspects = question.suspects_in(all);
  std::ranges::sort(suspects, std::greater(),
                    [&](double value) { return std::pair(all.cells().at(value), -value); });
  suspects.resize(std::min(suspects.size(), most));
  return suspects;
}

// A reader of floats rounds the ends of ranges to floats.
double just_above(double value) {
  if (std::abs(value) >= FLT_MAX && value != -FLT_MAX) return std::nextafter(value, INFINITY);
  return std::nextafter(static_cast<float>(value), INFINITY);
}

Reclass ranges_for_sampling(const std::map<double, Code>& kept_apart) {
  constexpr int steps = 100;  // On each side of 0, from 0.01 to 10,000.
  std::map<double, Code> starts{{-INFINITY, first_code_of_ranges}};
  for (int step = -steps; step <= steps; ++step) {
    const double low = std::copysign(0.01 * std::pow(1e6, std::abs(step) / double{steps}), step);
    starts[low] = first_code_of_ranges + 1 + steps + step;
  }
  for (const auto& [value, code] : kept_apart) {
    const double next = just_above(value);
    starts.emplace(next, std::prev(starts.upper_bound(next))->second);
    starts[value] = code;
  }
  Reclass reclass;
  for (const auto& [low, code] : starts) {
    if (!reclass.ranges.empty()) {
      reclass.ranges.back().high = low;
      reclass.ranges.back().excludes_high = true;
    }
    reclass.ranges.push_back({low, INFINITY, false, code});
  }
  return reclass;
}

}  // namespace

ValueTally tally_of(std::span<const Code> classes) {
  ValueTally tally;
  for (const Code code : classes) tally.add(code, 1);
  return tally;
}

Result<FillInquiry> FillInquiry::begin(std::shared_ptr<const CellSource> map,
                                       const FillQuestion& question) {
  FillInquiry inquiry(std::move(map));
  size_t tallied = 0;
  const auto values = [&]() -> const ValueTally& {
    const std::set<Code>& seen = inquiry.sample_.seen();
    if (std::exchange(tallied, seen.size()) != seen.size()) {
      inquiry.values_ = tally_of(std::vector(seen.begin(), seen.end()));
    }
    return inquiry.values_;
  };
  TRY(inquiry.sample_.read_first());
  TRY(inquiry.sample_.study([&](Code code, bool holds_corners) {
    return question.is_suspect(code, values(), holds_corners);
  }));
  values();
  return inquiry;
}

Result<FillInquiry> FillInquiry::begin_with_amounts(const OpenWith& open_with,
                                                    const FillQuestion& question,
                                                    const ValueTally& known) {
  const auto values = std::make_shared<ValueTally>(known);
  for (bool is_last = false;; is_last = true) {
    std::map<double, Code> kept_apart{{0, 0}};
    for (const double value : main_suspects(question, *values)) {
      kept_apart.emplace(value, first_code_of_suspects + std::ssize(kept_apart));
    }
    TRY_ASSIGN(auto map, open_with(ranges_for_sampling(kept_apart),
                                   [values](const ValueTally& more) { values->add(more); }));
    FillInquiry inquiry(std::move(map));
    inquiry.kept_apart_ = std::move(kept_apart);
    TRY(inquiry.sample_.read_first());
    if (!is_last && !inquiry.can_find(question, *values)) continue;
    TRY(inquiry.sample_.study([&](Code code, bool /*holds_corners*/) {
      return code == 0 ? question.is_suspect(0, *values, false) : code >= first_code_of_suspects;
    }));
    inquiry.values_ = *values;
    return inquiry;
  }
}

std::optional<Code> FillInquiry::code_of(double value) const {
  if (kept_apart_.empty()) return as_code(value);
  const auto found = kept_apart_.find(value);
  return found == kept_apart_.end() ? std::nullopt : std::optional(found->second);
}

bool FillInquiry::can_find(const FillQuestion& question, const ValueTally& met) const {
  const std::vector<double> suspects = main_suspects(question, met);
  if (!kept_apart_.empty() || suspects.empty()) {
    return std::ranges::all_of(suspects, [&](double value) { return kept_apart_.contains(value); });
  }
  const auto is_code = [](const auto& each) { return as_code(each.first).has_value(); };
  return met.cells().size() <= max_classes && std::ranges::all_of(met.cells(), is_code);
}

Result<> FillInquiry::conclude(const FillQuestion& question, const ValueTally& met,
                               const Rect& area) {
  values_.add(met);
  std::set<Code> sought;
  for (const double value : question.suspects_in(values_)) {
    const auto code = code_of(value);
    if (code && met.cells().contains(value)) sought.insert(*code);
  }
  TRY(sample_.seek(std::move(sought), area));
  if (sample_.has_negative_border()) TRY(question.refuse_negative_border(values_));
  return question.ask(values_, [&](double value) {
    const auto code = code_of(value);
    return code ? sample_.lie_of(*code) : Lie();
  });
}

}  // namespace patchcensus
