#include "grid/reclass.h"

#include <algorithm>
#include <cmath>
#include <cstring>
#include <span>

#include "base/text.h"
#include "grid/free_byte.h"
#include "grid/rule_text.h"

namespace patchcensus {
namespace {

using Range = Reclass::Range;

constexpr double infinity = std::numeric_limits<double>::infinity();

std::optional<double> parse_end(std::string_view text, double if_open) {
  if (text.empty()) return if_open;
  const auto end = parse_number<double>(text);
  return end && std::isfinite(*end) ? end : std::nullopt;
}

std::optional<Range> parse_range(std::string_view text, Code to) {
  const size_t dots = text.find("..");
  if (dots == text.npos || text == ".." || text.find("...") != text.npos) return std::nullopt;
  std::string_view rest = text.substr(dots + 2);
  const bool excludes_high = rest.size() > 1 && rest.starts_with('<');
  if (excludes_high) rest.remove_prefix(1);
  const auto low = parse_end(text.substr(0, dots), -infinity);
  const auto high = parse_end(rest, infinity);
  if (!low || !high) return std::nullopt;
  const Range range{*low, *high, excludes_high, to};
  return range.holds(range.low) ? std::optional(range) : std::nullopt;
}

// The first range that begins above the value.
auto range_after(const std::vector<Range>& ranges, double value) {
  return std::ranges::upper_bound(ranges, value, {}, &Range::low);
}

tl::unexpected<Error> overlap_at(double value) {
  return fail(Problem::bad_input,
              "has more than one rule for {}; keep one, end a range below a value as in 10..<30, "
              "or use * for all others",
              std::isfinite(value) ? fmt::format("{}", value) : "the lowest values");
}

tl::unexpected<Error> malformed(std::string_view rule) {
  return fail(Problem::bad_input,
              "has the malformed rule '{}'; write FROM=TO with codes from {} to {}, as in "
              "10=1,20..40=2,80=nodata,9=background,*=0",
              rule, min_code, max_code);
}

}  // namespace

Result<> Reclass::add(std::string_view from, Code to) {
  if (from == "*") {
    if (others.value_or(to) != to) return fail(Problem::bad_input, "has * twice; keep one");
    others = to;
    return {};
  }
  if (const auto code = parse_code(from)) {
    const auto next = range_after(ranges, *code);
    const bool is_in_range = next != ranges.begin() && std::prev(next)->holds(*code);
    if (is_in_range || singles.emplace(*code, to).first->second != to) return overlap_at(*code);
    return {};
  }
  const auto range = parse_range(from, to);
  if (!range) return malformed(from);
  const auto next = range_after(ranges, range->low);
  if (next != ranges.begin() && std::prev(next)->holds(range->low)) return overlap_at(range->low);
  if (next != ranges.end() && range->holds(next->low)) return overlap_at(next->low);
  const auto single = singles.lower_bound(
      static_cast<Code>(std::clamp<double>(std::ceil(range->low), min_code, no_data)));
  if (single != singles.end() && range->holds(single->first)) return overlap_at(single->first);
  ranges.insert(next, *range);
  return {};
}

std::optional<Code> Reclass::target_of(double value) const {
  if (value >= min_code && value <= max_code && static_cast<Code>(value) == value) {
    for (const auto* rules : {&singles, &of_legend}) {
      if (const auto rule = rules->find(static_cast<Code>(value)); rule != rules->end()) {
        return rule->second;
      }
    }
  }
  const auto next = range_after(ranges, value);
  return next != ranges.begin() && std::prev(next)->holds(value) ? std::prev(next)->to : others;
}

bool Reclass::makes_background() const {
  return merged_into().contains(background_code) ||
         std::ranges::any_of(
             of_legend, [&](const auto& rule) { return target_of(rule.first) == background_code; });
}

std::set<Code> Reclass::merged_into() const {
  std::set<Code> targets;
  for (const auto& [from, to] : singles) {
    if (from != to) targets.insert(to);
  }
  for (const Range& range : ranges) targets.insert(range.to);
  if (others) targets.insert(*others);
  return targets;
}

Reclass Reclass::with_float_ends() const {
  const auto round = [](double& end) {
    if (std::abs(end) <= std::numeric_limits<float>::max()) end = static_cast<float>(end);
  };
  Reclass rounded = *this;
  for (Range& range : rounded.ranges) {
    round(range.low);
    round(range.high);
  }
  return rounded;
}

std::optional<Code> parse_code(std::string_view text) {
  const auto code = parse_number<Code>(text);
  return code && *code >= min_code && *code <= max_code ? code : std::nullopt;
}

std::optional<Code> parse_new_code(std::string_view text) {
  return text == "nodata" ? no_data : text == "background" ? background_code : parse_code(text);
}

Result<Reclass> parse_reclass(std::string_view text) {
  Reclass reclass;
  for (const std::string_view rule : rules_in(text)) {
    const auto sides = split(rule, '=');
    const auto to = parse_new_code(sides.back());
    if (sides.size() != 2 || !to) return malformed(rule);
    TRY(reclass.add(sides.front(), *to));
  }
  return reclass;
}

std::string to_string(const Reclass& reclass) {
  std::string text;
  const auto add = [&](const auto& from, Code to) {
    const char* const word = to == no_data ? "nodata" : "background";
    text += fmt::format("{}{}={}", text.empty() ? "" : ",", from,
                        is_class(to) ? std::to_string(to) : word);
  };
  const auto end = [](double value) { return std::isinf(value) ? "" : fmt::format("{}", value); };
  for (const auto& [from, to] : reclass.singles) add(from, to);
  for (const auto& [low, high, excludes_high, to] : reclass.ranges) {
    add(end(low) + (excludes_high ? "..<" : "..") + end(high), to);
  }
  if (reclass.others) add("*", *reclass.others);
  return text;
}

Result<uint8_t> claim_byte(Code code, Cells& cells, const Reclass& reclass) {
  const auto* const known = std::ranges::find(cells.palette, code);
  if (known != cells.palette.end()) return known - cells.palette.begin();
  const auto claimed = [&](int byte) {
    cells.palette[byte] = code;
    return byte;
  };
  const std::span bytes(cells.data(), cells.rect().cell_count());
  for (int byte = UINT8_MAX; byte >= 0; --byte) {
    if (std::memchr(bytes.data(), byte, bytes.size()) == nullptr) return claimed(byte);
  }
  std::map<Code, uint8_t> byte_of_class;
  for (int byte = 0; byte <= UINT8_MAX; ++byte) {
    const Code becomes = reclassed(reclass, cells.palette[byte]);
    if (becomes == reclassed(reclass, code)) return claimed(byte);
    const auto [earlier, is_new] = byte_of_class.try_emplace(becomes, byte);
    if (is_new) continue;
    std::ranges::replace(bytes, static_cast<uint8_t>(byte), earlier->second);
    return claimed(byte);
  }
  return too_many_classes();
}

Result<uint8_t> byte_for_no_data(Cells& cells, const Reclass& reclass) {
  return claim_byte(no_data, cells, reclass);
}

}  // namespace patchcensus
