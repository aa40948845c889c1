#include "analyses/tables/stored_sizes.h"

#include "analyses/tables/look_up.h"
#include "analyses/tables/table_plan.h"
#include "base/shortcuts.h"
#include "census/landmarks.h"
#include "census/measured_map.h"
#include "packed/block.h"
#include "tables/reader.h"

namespace patchcensus::tables {
namespace {

constexpr size_t packs_at_a_time = 32;

bool suits_stored_sizes(const Job& job, const MapInfo& map) {
  return job.crosses_borders() && has_only_known_options(job, {"radii", "grid", "grid_origin"}) &&
         job.reclass_on_reading.empty() && job.frame(map).bounds == map.rect() &&
         PackGrid(map.shape).count() > 1;
}

// Leaves must not share a block, since patches are followed from whole blocks.
bool may_read_sizes(const Inputs& inputs) {
  const MapInfo& map = inputs.map->info();
  return !inputs.derived.empty() && inputs.is_query && inputs.grain_side % block_side == 0 &&
         suits_stored_sizes(inputs.job, map) && has_own_cells(inputs, map.rect());
}

std::optional<StoredTables> open_for(const Inputs& inputs) {
  auto stored =
      StoredTables::open(*inputs.store_of_derived, inputs.derived, *inputs.map->imported(),
                         inputs.job.reclass, inputs.job.connectivity);
  if (stored && (stored->head().pack_side != pack_side || !stored->has_whole_sizes()))
    stored.reset();
  return stored;
}

// By the number of each pack, the box round what the polygons may have in it.
std::map<size_t, Rect> boxes_in_packs(const PackGrid& grid, const Rect& leaf,
                                      std::span<const PlacedPolygon> polygons) {
  std::map<size_t, Rect> boxes;
  for (const PlacedPolygon& polygon : polygons) {
    const Rect within = intersect(polygon.box, leaf);
    for (const size_t pack : within.empty() ? std::vector<size_t>() : grid.touching(within)) {
      const Rect part = intersect(within, grid.rect_of(pack));
      Rect& box = boxes.try_emplace(pack, part).first->second;
      box = box_around(box, part);
    }
  }
  return boxes;
}

std::vector<Landmark> landmarks_of(const StoredTables& stored, std::span<const Rect> packs,
                                   const Frame& frame) {
  std::vector<Landmark> landmarks;
  for (const Summary& wholes : stored.wholes_on_rims(packs, frame)) {
    for (const Mark& mark : marks_on_rim_of_pack(frame.bounds, wholes))
      landmarks.push_back({mark.at, mark.length_cells, wholes.open[mark.patch].size()});
  }
  std::ranges::sort(landmarks, {}, &Landmark::at);
  if (!landmarks.empty()) note_taken(Shortcut::stored_whole_sizes);
  return landmarks;
}

}  // namespace

bool expects_stored_sizes(const Job& job, const MapInfo& map, std::span<const Code> classes,
                          std::span<const std::string> declared) {
  return suits_stored_sizes(job, map) && as_measured_by(job, map).ground == map.ground &&
         choose_entries(groupings_for(map, classes, declared), codes_of(job.reclass, classes),
                        job.connectivity, {}, /*needs_digests=*/false);
}

bool has_stored_sizes(const Inputs& inputs) {
  return may_read_sizes(inputs) && open_for(inputs);
}

Result<WholeSums> sum_by_stored_sizes(const Inputs& inputs, const Rect& leaf,
                                      std::span<const PlacedPolygon> near,
                                      const std::function<bool()>& abandoned) {
  const PackGrid grid(inputs.map->info().shape);
  const auto by_pack = boxes_in_packs(grid, leaf, near);
  const std::vector<std::pair<size_t, Rect>> boxes(by_pack.begin(), by_pack.end());
  const auto stored = boxes.empty() ? std::nullopt : open_for(inputs);
  const Frame frame = inputs.frame();
  const RegionSet& set = *inputs.regions;
  Weigher weigher(*inputs.map, inputs.job, &set, {.abandoned = abandoned, .marked = frame.bounds});
  for (size_t at = 0; at < boxes.size(); at += packs_at_a_time) {
    const auto some = std::span(boxes).subspan(at, std::min(packs_at_a_time, boxes.size() - at));
    std::vector<Rect> packs;
    for (const auto& [pack, box] : some) packs.push_back(grid.rect_of(pack));
    const auto landmarks = stored ? landmarks_of(*stored, packs, frame) : std::vector<Landmark>();
    for (const auto& [pack, box] : some) {
      TRY(follow_to_landmarks(weigher, box, set.placed_polygons_for(box, box, near), frame.bounds,
                              landmarks));
    }
  }
  return std::move(weigher.sums);
}

void fetch_sizes_ahead(const Inputs& first, std::span<const std::shared_ptr<const PackedMap>> maps,
                       std::span<const std::vector<Derived>> derived) {
  if (maps.size() < 2 || derived.size() != maps.size() || !may_read_sizes(first)) return;
  const PackGrid grid(first.map->info().shape);
  std::vector<Rect> packs;
  for (const auto& [pack, box] :
       boxes_in_packs(grid, first.bounds(), first.regions->placed_polygons()))
    packs.push_back(grid.rect_of(pack));
  if (packs.size() > packs_at_a_time) return;
  StoredTables::fetch_wholes_ahead(*first.store_of_derived, maps, derived, first.job.reclass,
                                   first.job.connectivity, packs);
}

}  // namespace patchcensus::tables
