#include "census/class_rows.h"

#include <charconv>

namespace patchcensus {
namespace {

// This saves parsing every entry twice. No name can hold the key, as its quotes would be escaped.
bool has_other_classes(std::string_view entry, const std::map<Code, Json>& known) {
  constexpr std::string_view key = R"("class":)";
  for (size_t at = entry.find(key); at != entry.npos; at = entry.find(key, at + 1)) {
    Code code = no_data;
    std::from_chars(entry.data() + at + key.size(), entry.data() + entry.size(), code);
    if (!known.contains(code)) return true;
  }
  return false;
}

}  // namespace

Json absent_class(const std::vector<const Metric*>& metrics, const MapInfo& map) {
  Json::object_t values;
  values.reserve(metrics.size());
  for (const Metric* metric : metrics) {
    if (metric->level == Level::of_landscape) continue;
    const bool is_zero = metric->is_amount && metric->is_defined_on(map.cell);
    values.emplace_back(metric->name, !is_zero ? Json() : metric->is_count ? Json(0) : Json(0.0));
  }
  return {
      {"patches", 0}, {"cells", 0}, {"faces", 0}, {"largest", 0}, {"metrics", std::move(values)}};
}

ClassRows::ClassRows(const ResultDocument& result) {
  for (const std::string& entry : result.regions) {
    if (!has_other_classes(entry, absent_)) continue;
    const Json region = Json::parse(entry);
    for (const Json& each : region.at("classes")) {
      Json& row = absent_[each.at("class")];
      for (const char* key : {"class", "name", "colour"}) {
        if (each.contains(key)) row[key] = each.at(key);
      }
      row.update(result.json.at("run").at("absent_class"));
    }
  }
}

Json ClassRows::region_from(std::string_view entry) const {
  Json region = Json::parse(entry);
  if (!region.contains("classes")) return region;  // Only a census has them.
  Json& own = region.at("classes");
  if (own.empty() && region.at("landscape").value("background_cells", uint64_t{0}) == 0)
    return region;
  Json all = Json::array();
  auto next = own.begin();
  for (const auto& [code, absent] : absent_) {
    const bool is_present = next != own.end() && next->at("class") == code;
    all.push_back(is_present ? std::move(*next++) : Json(absent));
  }
  own = std::move(all);
  return region;
}

}  // namespace patchcensus
