#include "census/earlier_imports.h"

#include "grid/known_legends.h"
#include "grid/unrecorded.h"

namespace patchcensus {
namespace {

// A reclass renames the classes that it joins.
bool is_named_after(const KnownLegend& product, const Legend& names) {
  const size_t same = std::ranges::count_if(product.legend, [&](const auto& each) {
    return names.contains(each.first) && names.at(each.first).name == each.second.name;
  });
  return 2 * same > product.legend.size();
}

std::vector<Code> codes_in_doubt(const MapInfo& map, std::span<const Code> classes) {
  if (!is_unrecorded(map.recoding)) return {};
  std::set<Code> of_no_data;
  for (const KnownLegend& product : known_legends()) {
    if (is_named_after(product, map.legend)) of_no_data = product.no_data_codes;
  }
  const Reclass later = parse_reclass(map.recoding.rules).value_or(Reclass());
  const std::set<Code> made = later.merged_into();
  std::vector<Code> found;
  for (const Code code : classes) {
    const bool is_named_so = map.legend.contains(code) && names_no_data(map.legend.at(code).name);
    if ((is_named_so || of_no_data.contains(code)) && !later.singles.contains(code) &&
        !made.contains(code))
      found.push_back(code);
  }
  return found;
}

}  // namespace

bool may_have_codes_in_doubt(const MapInfo& map) {
  std::vector<Code> codes;
  for (const KnownLegend& product : known_legends())
    codes.insert(codes.end(), product.no_data_codes.begin(), product.no_data_codes.end());
  for (const auto& [code, style] : map.legend) codes.push_back(code);
  return !codes_in_doubt(map, codes).empty();
}

Result<> check_earlier_import(const Job& job, const MapInfo& map, std::span<const Code> classes) {
  const Reclass& rules = job.asked_reclass();
  for (const Code code : codes_in_doubt(map, classes)) {
    if (!is_class(reclassed(rules, code)) || rules.singles.contains(code) ||
        job.legend.contains(code))
      continue;
    return fail(Problem::bad_input,
                "An earlier version imported this map, and kept {0} as a class although the map's "
                "legend has it as no-data; "
                "leave it out with --reclass {0}=nodata or by giving that --legend, which a "
                "cluster can save with the map, or count it with --reclass {0}={0}.",
                code);
  }
  return {};
}

Result<> check_earlier_mask(const Reclass& rule, const MapInfo& mask,
                            std::span<const Code> classes) {
  for (const Code code : codes_in_doubt(mask, classes)) {
    if (rule.singles.contains(code) || reclassed(rule, code) == no_data) continue;
    return fail(Problem::bad_input,
                "An earlier version imported the mask, and kept {} as a class although its legend "
                "has it as no-data; after the colon, name the classes to keep.",
                code);
  }
  return {};
}

Result<> check_earlier_zones(const MapInfo& map, std::span<const Code> zones) {
  const std::vector<Code> codes = codes_in_doubt(map, zones);
  if (codes.empty()) return {};
  return fail(Problem::bad_input,
              "An earlier version imported the zones, and kept {} as a class although their legend "
              "has it as no-data; save that legend with the map, or import it again.",
              codes.front());
}

}  // namespace patchcensus
