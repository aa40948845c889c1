#include "control/admission/maps_agree.h"

#include "census/earlier_imports.h"
#include "census/imported_map.h"
#include "census/region_job.h"
#include "census/same_codes.h"
#include "census/same_place.h"

namespace patchcensus {
namespace {

Result<> check_codes(const Resolved& resolved, std::span<const PlacedMap> maps) {
  const CodeOptions options{resolved.job, resolved.names_a_legend};
  const auto codes_in = [&](size_t i) {
    CodedMap map{maps[i].facts->info, maps[i].facts->classes};
    (resolved.names_a_legend ? map.passed_over : map.saved_legend) = resolved.maps[i].record.legend;
    return map;
  };
  if (resolved.maps_per_layer() > 1) return check_codes_of_dates(options, codes_in(0), codes_in(1));
  SeriesOfCodes series;
  for (size_t i = 0; i < maps.size(); ++i) {
    Result<> agreed = check_code_to_rank(resolved.job, codes_in(i));
    if (agreed && maps.size() > 1) agreed = series.add(options, codes_in(i));
    if (!agreed) return fail(about_layer(resolved, i, agreed.error()));
  }
  return {};
}

Result<> check_is_one_place(const Resolved& resolved, std::span<const PlacedMap> maps) {
  for (size_t layer = 1; layer < resolved.layer_count(); ++layer) {
    const MapFacts& map = *maps[layer].facts;
    if (map.grid_key == maps[layer - 1].facts->grid_key) continue;
    const Result<> same = check_same_place(resolved.job, maps.front().facts->info, map.info);
    if (!same) return fail(about_layer(resolved, layer, same.error()));
  }
  return {};
}

// A layer gets its saved legend only when it is computed.
Result<> check_earlier_imports(const Resolved& resolved, std::span<const PlacedMap> maps) {
  for (size_t i = 0; i < maps.size(); ++i) {
    const MapFacts& map = *maps[i].facts;
    Result<> settled = check_earlier_import(resolved.job, map.info, map.classes);
    if (const std::string& saved = resolved.maps[i].record.legend;
        !settled && !resolved.names_a_legend && !saved.empty()) {
      Json request = resolved.job.request;
      request["legend"] = Json::parse(saved);
      TRY_ASSIGN(const Job job, read_job(std::move(request)));
      settled = check_earlier_import(job, map.info, map.classes);
    }
    if (!settled) return fail(about_layer(resolved, i, settled.error()));
  }
  return {};
}

}  // namespace

Result<std::shared_ptr<const MapFacts>> read_facts(Store& store, const std::string& folder,
                                                   std::string_view manifest) {
  std::optional<Manifest> already_read;
  if (auto decoded = decode_manifest(manifest)) already_read = std::move(*decoded);
  TRY_ASSIGN(const auto map, open_imported_map(borrowed(store), folder, {}, MissingIndex::use_cells,
                                               std::move(already_read)));
  return std::make_shared<const MapFacts>(
      MapFacts{map->info(), map->manifest().classes, map->is_transposed(), grid_key(map->info())});
}

Result<> check_maps_agree(const Resolved& resolved, std::span<const PlacedMap> maps) {
  TRY(check_is_one_place(resolved, maps));
  TRY(check_codes(resolved, maps));
  return check_earlier_imports(resolved, maps);
}

}  // namespace patchcensus
