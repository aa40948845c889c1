#include "analyses/forest.h"

#include "grid/fill_sample.h"
#include "packed/packed_map.h"

namespace patchcensus {

Result<> check_open_land(const Job& job, const CellSource& map) {
  const Option option = forest_option();
  const MapInfo& info = map.info();
  if (!job.request.contains(option.name) || info.nodata.is_stated) return {};
  const Reclass& reclass = job.asked_reclass();
  const auto leaves_out = [](const auto& rule) { return rule.second == no_data; };
  if (std::ranges::any_of(reclass.singles, leaves_out)) return {};
  const auto forest = job.get<std::set<Code>>(option);
  const auto is_all_forest = [&](const auto& codes, const Reclass& rules) {
    return std::ranges::all_of(codes,
                               [&](Code code) { return forest.contains(reclassed(rules, code)); });
  };
  const PackedMap* const packed = map.imported();
  const auto& classes = packed != nullptr ? packed->manifest().classes : info.sampled_classes;
  if (!is_all_forest(classes, reclass)) return {};
  TRY_ASSIGN(const FillSample sample, FillSample::of(map, FillSample::most_across));
  if (!sample.has_no_data() || (classes.empty() && sample.seen().empty()) ||
      !is_all_forest(sample.seen(), job.reclass)) {
    return {};
  }
  const bool has_value = !info.nodata.values.empty();
  return fail(Problem::bad_input,
              "The map has no class but forest, so its no-data may be the open land, without which "
              "the forest has no edge; {} to count that as open land, or {}with --nodata {} to "
              "leave it out.",
              has_value ? "read or import the file with --nodata none"
                        : "give those cells a class in the file",
              has_value ? "" : "read or import it ",
              has_value ? fmt::format("{}", info.nodata.values.front()) : "nan");
}

}  // namespace patchcensus
