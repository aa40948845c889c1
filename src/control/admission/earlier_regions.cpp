#include "control/admission/earlier_regions.h"

#include "analyses/regions/region_attachments.h"
#include "census/imported_map.h"
#include "census/region_rows.h"
#include "control/store_layout.h"
#include "packed/packed_map.h"
#include "raster/crs/same_crs.h"

namespace patchcensus {
namespace {

// An ended job and a replaced map leave the store in time, so what is missing here is no damage.
Error unless_passing(const Error& error, std::string sentence) {
  const bool is_gone = error.problem == Problem::damaged || error.problem == Problem::not_found;
  return is_gone ? Error{Problem::not_found, std::move(sentence)} : error;
}

struct KeptRegions {
  std::string key;
  bool is_transposed = false;  // Whether their map is read so.
};

// Those of the earlier job that lie on the grid of `map`.
Result<KeptRegions> find_on_grid(Store& store, const JobRecord& earlier, const MapFacts& map,
                                 const std::string& version) {
  const auto key_on = [&](const BoundMap& bound) {
    const auto own = earlier.further_regions_keys.find(bound.name);
    return own == earlier.further_regions_keys.end() ? earlier.regions_key : own->second;
  };
  const std::string label = label_of_grid(map.info);
  for (const BoundMap& bound : earlier.maps) {
    if (bound.version == version) return KeptRegions{key_on(bound), map.is_transposed};
    if (key_on(bound).find(label) != std::string::npos) return KeptRegions{key_on(bound)};
  }
  // The keys of earlier releases have no label, and one CRS can be written in several ways.
  Error refusal{
      Problem::bad_input,
      fmt::format("The regions of job {} were placed on another map; send their file again.",
                  earlier.id)};
  std::set<std::string> tried;
  for (const BoundMap& bound : earlier.maps) {
    if (!tried.insert(key_on(bound)).second) continue;
    const auto theirs = open_imported_map(borrowed(store), bound.folder);
    if (!theirs) {
      refusal = unless_passing(theirs.error(), refusal.message);
      if (refusal.problem == Problem::not_found) continue;
      break;
    }
    const MapInfo& info = (*theirs)->info();
    if (info.rect() != map.info.rect() || info.transform != map.info.transform) continue;
    TRY_ASSIGN(const bool share_a_crs, is_same_crs(info.crs_wkt, map.info.crs_wkt));
    if (share_a_crs) return KeptRegions{key_on(bound), (*theirs)->is_transposed()};
  }
  return fail(std::move(refusal));
}

}  // namespace

std::optional<std::string> job_with_regions(const Json& request) {
  constexpr std::string_view prefix = "job:";
  const auto regions = request.find("regions");
  if (regions == request.end() || !regions->is_string()) return std::nullopt;
  const auto& name = regions->get_ref<const std::string&>();
  return name.starts_with(prefix) ? std::optional(name.substr(prefix.size())) : std::nullopt;
}

Result<RegionSet> read_earlier_regions(Store& store, const JobRecord& earlier, const Job& job,
                                       const MapFacts& map, const std::string& version,
                                       const Reserve& reserve) {
  if (earlier.regions_key.empty()) {
    return fail(Problem::bad_input, "The job {} had no polygons; send some.", earlier.id);
  }
  if (has_region_table(job) || earlier.outputs.contains(region_table_output)) {
    return fail(Problem::bad_input,
                "A job with a table of regions shares its polygons with no other; send them, or "
                "name a set.");
  }
  if (!job.radii.empty()) {
    return fail(Problem::bad_input,
                "A job's regions are no longer points; leave out \"radii\", or send the points.");
  }
  TRY_ASSIGN(const KeptRegions kept, find_on_grid(store, earlier, map, version));
  const std::string key = earlier.state == JobState::done
                              ? key_of_copy(kept.key, result_folder(earlier.id, earlier.attempt))
                              : kept.key;
  const Rect window = job.frame(map.info).bounds;
  auto set = kept.is_transposed ? fetch_transposed_region_set(store, key, map.info, window, reserve)
                                : fetch_region_set(store, key, window, reserve);
  if (set) return with_buffers_measured_on(map.info, window, std::move(*set));
  return std::move(set).map_error([&](const Error& error) {
    return unless_passing(
        error, fmt::format("The regions of job {} are no longer kept; send their file again.",
                           earlier.id));
  });
}

}  // namespace patchcensus
