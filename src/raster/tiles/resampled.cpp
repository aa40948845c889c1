#include "raster/tiles/resampled.h"

#include <list>
#include <mutex>

#include "grid/role_warnings.h"
#include "raster/tiles/target_grid.h"
#include "raster/tiles/tile_grid.h"
#include "raster/tiles/warp.h"
#include "raster/vector/place_changes.h"

namespace patchcensus {
namespace {

// Each has its zone's files open, and took PROJ some milliseconds to make.
constexpr size_t most_idle_warps = 4;

class Resampled final : public CellSource {
 public:
  Resampled(std::vector<Zone> zones, Footprints found, std::shared_ptr<const CellSource> first)
      : zones_(std::move(zones)),
        found_(std::move(found)),
        index_(found_.rects),
        first_(std::move(first)) {}

  [[nodiscard]] const MapInfo& info() const override { return found_.map; }
  // No rectangle lies on the zones' blocks, so a large one wastes least.
  [[nodiscard]] Shape chunk_shape() const override { return {4096, 4096}; }
  [[nodiscard]] bool is_gap(const Rect& rect) const override {
    return index_.touching(rect).empty();
  }
  [[nodiscard]] std::optional<Code> uniform_code(const Rect& rect) const override {
    return is_gap(rect) ? std::optional(no_data) : std::nullopt;
  }
  [[nodiscard]] Result<> check_unchanged() const override { return first_->check_unchanged(); }
  [[nodiscard]] std::vector<std::string> late_warnings() const override {
    return first_->late_warnings();
  }

  [[nodiscard]] Result<> read(const Rect& rect, Cells& cells) const override {
    cells.reset(rect);
    cells.palette.fill(no_data);
    cells.fill(rect, 0);
    std::map<size_t, Rect> parts;
    for (const size_t i : index_.touching(rect)) {
      const Rect own = intersect(rect, found_.rects[i]);
      Rect& all = parts.try_emplace(found_.zone_of_rect[i], own).first->second;
      const int64_t col = std::min(all.col, own.col);
      const int64_t row = std::min(all.row, own.row);
      all = {col, row, std::max(all.end_col(), own.end_col()) - col,
             std::max(all.end_row(), own.end_row()) - row};
    }
    const ErrorTrap for_points_without_a_place;
    for (const auto& [zone, part] : parts) {
      TRY_ASSIGN(Warp warp, take(zone));
      TRY(warp.paint(part, cells));
      const std::lock_guard lock(mutex_);
      idle_.emplace_front(zone, std::move(warp));
      if (idle_.size() > most_idle_warps) idle_.pop_back();
    }
    return {};
  }

 private:
  [[nodiscard]] Result<Warp> take(size_t zone) const {
    std::unique_lock lock(mutex_);
    if (const auto idle = std::ranges::find(idle_, zone, &std::pair<size_t, Warp>::first);
        idle != idle_.end()) {
      Warp warp = std::move(idle->second);
      idle_.erase(idle);
      return warp;
    }
    lock.unlock();
    TRY_ASSIGN(auto cells, zones_[zone].open());
    TRY_ASSIGN(CrsPair way, way_between(info().crs_wkt, zones_[zone].info.crs_wkt));
    return Warp(info().transform, std::move(cells), std::move(way));
  }

  std::vector<Zone> zones_;
  Footprints found_;
  TileIndex index_;
  std::shared_ptr<const CellSource> first_;
  mutable std::mutex mutex_;
  mutable std::list<std::pair<size_t, Warp>> idle_;  // The latest first.
};

}  // namespace

Result<StoredRaster> resampled(std::vector<Zone> zones, const TargetGrid& grid) {
  TRY(load_gdal());
  TRY_ASSIGN(Footprints found, footprints_of(zones, grid));
  TRY_ASSIGN(auto first, zones.front().open());
  const MapInfo& source = zones.front().info;
  MapInfo& map = found.map;
  map.legend = source.legend;
  map.nodata = source.nodata;
  map.has_wide_values = source.has_wide_values;
  map.recoding = source.recoding;
  map.sampled_classes = source.sampled_classes;
  std::ranges::copy(warnings_for_any_role(source), std::back_inserter(map.warnings));
  if (std::ranges::count(map.warnings, note_on_resampling) == 0)
    map.warnings.emplace_back(note_on_resampling);
  StoredRaster stored{.tiles = found.rects};
  stored.cells = std::make_unique<Resampled>(std::move(zones), std::move(found), std::move(first));
  return stored;
}

Result<StoredRaster> resampled(const std::shared_ptr<const CellSource>& map,
                               const TargetGrid& grid) {
  return resampled({{map->info(), {map->info().rect()}, [map] { return map; }}}, grid);
}

}  // namespace patchcensus
