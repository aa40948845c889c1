#include "control/admission/saved_legends.h"

#include <fmt/ranges.h>

#include "census/class_options.h"
#include "grid/class_names.h"
#include "grid/known_legends.h"

namespace patchcensus {
namespace {

std::set<Code> no_data_of(const std::string& saved) {
  std::set<Code> codes;
  if (saved.empty()) return codes;
  for (const auto& [code, to] : rules_of_legend(Json::parse(saved))) {
    if (to == no_data) codes.insert(code);
  }
  return codes;
}

std::string text_of(const Reclass::Range& range) {
  const auto end = [](double value) {
    return std::isinf(value) ? "" : fmt::format("{}", std::clamp(value, -1e9, 1e9));
  };
  return end(range.low) + (range.excludes_high ? "..<" : "..") + end(range.high);
}

}  // namespace

Json joint_legend(const std::string& saved, const std::string& other_saved) {
  if (other_saved.empty() || other_saved == saved)
    return saved.empty() ? Json() : Json::parse(saved);
  if (saved.empty()) return Json::parse(other_saved);
  const std::array both{Json::parse(saved), Json::parse(other_saved)};
  Legend names = legend_from(both[0]);
  names.merge(legend_from(both[1]));
  Json joint = json_of(names);
  for (const Json& legend : both) {
    for (const auto& [code, to] : rules_of_legend(legend)) {
      joint[std::to_string(code)] = to == no_data ? Json("No data") : Json{{"background", true}};
    }
  }
  return joint;
}

// An imported map holds only whole numbers, so a range may end halfway between two.
std::string mask_without_no_data(const OverlayChoice& mask, const std::string& saved) {
  std::set<Code> dropped = no_data_of(saved);
  std::erase_if(dropped, [&](Code code) {
    return mask.rule.singles.contains(code) || reclassed(mask.rule, code) == no_data;
  });
  if (dropped.empty()) return "";
  std::vector<Reclass::Range> ranges = mask.rule.ranges;
  if (mask.rule.others != no_data) ranges = {{-HUGE_VAL, HUGE_VAL}};
  std::vector<std::string> kept;
  for (const auto& [code, to] : mask.rule.singles) {
    to == no_data ? void(dropped.insert(code)) : kept.push_back(std::to_string(code));
  }
  const auto keep = [&](const Reclass::Range& part) {
    if (part.holds(part.low)) kept.push_back(text_of(part));
  };
  for (const Reclass::Range& range : ranges) {
    double low = range.low;
    for (const Code code : dropped) {
      if (range.holds(code)) keep({std::exchange(low, code + 0.5), code - 0.5});
    }
    keep({low, range.high, range.excludes_high});
  }
  if (kept.empty()) keep({0.5, 0.5});
  return fmt::format("{}:{}", mask.raster, fmt::join(kept, ","));
}

Result<bool> needs_legend(const Manifest& next, const std::string& saved) {
  if (saved.empty()) return false;
  const Json legend = Json::parse(saved);
  const auto rules = rules_of_legend(legend);
  const std::set<Code> made =
      parse_reclass(next.info.recoding.rules).value_or(Reclass()).merged_into();
  const auto held = std::ranges::find_if(
      next.classes, [&](Code code) { return rules.contains(code) && !made.contains(code); });
  if (held == next.classes.end()) return false;
  const Legend names = legend_from(legend);
  // A product's legend is complete, and any other may name only the classes that matter.
  const auto is_foreign = [&](Code code) {
    return made.contains(code) ||
           (legend.is_string() && !names.contains(code) && !rules.contains(code)) ||
           (rules.contains(code) && !names.contains(code) && next.info.legend.contains(code) &&
            names_a_class(next.info.legend.at(code).name));
  };
  if (std::ranges::none_of(next.classes, is_foreign) &&
      conflicts_between(names, next.info.legend).empty())
    return true;
  return fail(
      Problem::bad_input,
      "The legend saved with the old map leaves out {0}, which the new map holds, but does "
      "not fit that map; import it with --fill {0}, or to count {0}, delete the old map first.",
      *held);
}

void drop_zones_of_no_data(RegionLayer& zones, const std::string& saved) {
  std::erase_if(zones.regions, [dropped = no_data_of(saved)](const Region& zone) {
    return dropped.contains(parse_code(zone.name).value());
  });
}

}  // namespace patchcensus
