#include "control/admission/saved_legends.h"

#include <fmt/ranges.h>

#include "census/class_options.h"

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
std::string mask_without_no_data(const MaskChoice& mask, const std::string& saved) {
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

Result<> check_may_drop(const std::string& saved, std::span<const Code> classes) {
  if (saved.empty()) return {};
  for (const auto& [code, to] : rules_of_legend(Json::parse(saved))) {
    if (std::ranges::count(classes, code) == 0) continue;
    return fail(
        Problem::bad_input,
        "The map holds {}, which is {} by the legend saved with the map that it would replace; "
        "{}delete that map or remove its legend first.",
        code, to == no_data ? "no-data" : "background",
        to == no_data
            ? fmt::format("import it with that --legend or with --fill {}, or to count it, ", code)
            : "");
  }
  return {};
}

void drop_zones_of_no_data(RegionLayer& zones, const std::string& saved) {
  std::erase_if(zones.regions, [dropped = no_data_of(saved)](const Region& zone) {
    return dropped.contains(parse_code(zone.name).value());
  });
}

}  // namespace patchcensus
