#include "raster/open_raster.h"

#include <cmath>
#include <mutex>

#include "base/text.h"
#include "grid/computed_cells.h"
#include "raster/band_choice.h"
#include "raster/band_reader.h"
#include "raster/blocks.h"
#include "raster/crs/georeference.h"
#include "raster/crs/prj_file.h"
#include "raster/files/snapshot.h"
#include "raster/layout.h"
#include "raster/legend.h"
#include "raster/parallel_reading.h"
#include "raster/spool.h"
#include "raster/transposed.h"
#include "raster/vrt/computed_vrt.h"
#include "raster/vrt/member_names.h"
#include "raster/vrt/sources.h"
#include "raster/vrt/tile_list.h"

namespace patchcensus {
namespace {

// Keeps as many readers as there have been threads reading at once. That is one, unless the raster
// is known to allow parallel reading.
class Raster final : public CellSource {
 public:
  explicit Raster(std::shared_ptr<Snapshot> files)
      : files_(std::move(files)), options_(files_->options()) {}

  [[nodiscard]] Result<> describe() {
    // This reader is not kept. GDAL's errors are no reason to refuse a CRS or a legend here, but a
    // dataset that has raised one is unfit to read cells.
    TRY_ASSIGN(BandReader reader, take_reader());
    TRY(check_is_lossless(reader.dataset(), files_->name()));
    TRY(check_prj_of_raster(reader.dataset()));
    TRY_ASSIGN(Georeference found, read_georeference(reader.dataset(), options_.declared));
    Legend legend = read_legend(reader.band());
    std::vector<std::string> warnings;
    warn_of_ignored_properties(reader.band(), options_, warnings);
    parallel_ = allows_parallel_reading(reader.dataset());
    checks_ = std::make_unique<ReadChecks>();
    TRY(check_sources(reader.band(), *checks_, warnings));
    TRY_ASSIGN(const auto vrt, read_vrt_band(reader.band()));
    if (vrt && vrt->kind == VrtKind::tile_list) {
      TRY_ASSIGN(TileList list, open_tile_list(reader, *vrt, *checks_));
      tiles_ = std::move(list.tiles);
      if (list.exact_transform) {
        TRY_ASSIGN(found, describe_grid(list.shape, *list.exact_transform, found.map.crs_wkt,
                                        options_.declared));
      }
    } else if (vrt) {
      TRY(check_computed_vrt(reader.band(), *vrt, *checks_));
      made_up_ = made_up_cells(*vrt, rect_of(reader.band()));
    }
    own_legend_ = legend;
    if (vrt) renamed_beneath_ = add_names_of_members(*vrt, legend);
    if (vrt && has_computed_cells(*vrt)) warnings.emplace_back(note_on_computed_cells);
    TRY_ASSIGN(layout_, choose_layout(reader.band()));
    info_ = std::move(found.map);
    is_transposed_ = found.is_transposed;
    if (is_transposed_) std::swap(info_.shape.cols, info_.shape.rows);
    info_.nodata = reader.no_data_rule();
    info_.has_wide_values = reader.has_wide_values();
    info_.legend = std::move(legend);
    std::ranges::copy(warnings, std::back_inserter(info_.warnings));
    std::ranges::copy(files_->warnings(), std::back_inserter(info_.warnings));
    return {};
  }

  [[nodiscard]] bool top_down_only() const { return layout_.top_down_only; }
  [[nodiscard]] bool is_transposed() const { return is_transposed_; }
  [[nodiscard]] const MapInfo& info() const override { return info_; }
  [[nodiscard]] Shape chunk_shape() const override { return layout_.chunk; }

  [[nodiscard]] Result<> check_unchanged() const override {
    Legend of_tiles = checks_->meanings->names();
    if (options_.late_names && conflicts_between(own_legend_, of_tiles).empty()) {
      for (const Code code : renamed_beneath_) of_tiles.erase(code);
      options_.late_names->add(of_tiles);
    }
    return files_->check_unchanged();
  }

  [[nodiscard]] std::vector<std::string> late_warnings() const override {
    std::vector<std::string> late;
    for (const std::string& each : files_->warnings()) {
      if (std::ranges::count(info_.warnings, each) == 0) late.push_back(each);
    }
    return late;
  }

  [[nodiscard]] Result<> read(const Rect& rect, Cells& cells) const override {
    const auto turn = wait_for_turn();
    if (tiles_) return tiles_->read(rect, cells);
    return with_reader([&](BandReader& reader) { return reader.read(rect, cells, *checks_); });
  }

  [[nodiscard]] std::optional<Code> uniform_code(const Rect& rect) const override {
    if (tiles_) return tiles_->is_gap(rect) ? std::optional(no_data) : std::nullopt;
    if (rect.empty() || layout_.top_down_only || !made_up_.empty()) return std::nullopt;
    const auto turn = wait_for_turn();
    std::optional<Code> code;
    const auto outcome = with_reader([&](BandReader& reader) -> Result<> {
      if (reader.masked() || !is_left_out(reader.band(), rect)) return {};
      Cells corner;  // GDAL makes up such a block without touching the file.
      TRY(reader.read({rect.col, rect.row, 1, 1}, corner));
      code = corner.code_at(rect.col, rect.row);
      return {};
    });
    return outcome ? code : std::nullopt;
  }

 private:
  // A reader under which GDAL raised any error is closed, whatever the calls returned. It may have
  // cached zeros for cells that it could not read, or noted such a block as left out of the file.
  [[nodiscard]] Result<> with_reader(const std::function<Result<>(BandReader&)>& use) const {
    TRY_ASSIGN(BandReader reader, files_->run_and_confirm_errors([&]() -> Result<BandReader> {
      TRY_ASSIGN(BandReader taken, take_reader());
      const ErrorTrap trap;
      TRY(use(taken));
      if (trap.sprung()) return unreadable(files_->name(), trap);
      return taken;
    }));
    give_back(std::move(reader));
    return {};
  }

  [[nodiscard]] std::unique_lock<std::mutex> wait_for_turn() const {
    return parallel_ ? std::unique_lock<std::mutex>() : std::unique_lock(reading_mutex_);
  }

  [[nodiscard]] Result<BandReader> take_reader() const {
    std::unique_lock lock(idle_mutex_);
    if (idle_.empty()) {
      lock.unlock();
      TRY_ASSIGN(BandReader reader, BandReader::open(files_->name(), options_));
      reader.hide(made_up_);
      return reader;
    }
    BandReader reader = std::move(idle_.back());
    idle_.pop_back();
    return reader;
  }

  void give_back(BandReader reader) const {
    const std::lock_guard lock(idle_mutex_);
    idle_.push_back(std::move(reader));
  }

  std::shared_ptr<Snapshot> files_;
  const RasterOptions& options_;
  MapInfo info_;
  Legend own_legend_;  // That of a VRT overrules its tiles.
  std::set<Code> renamed_beneath_;
  Layout layout_;
  std::unique_ptr<ReadChecks> checks_;
  std::unique_ptr<TileReader> tiles_;  // Of a VRT that only lists them. GDAL reads any other.
  std::vector<Rect> made_up_;
  bool parallel_ = false;
  bool is_transposed_ = false;
  mutable std::mutex reading_mutex_;  // Held during each read, unless `parallel_`.
  mutable std::mutex idle_mutex_;
  mutable std::vector<BandReader> idle_;
};

}  // namespace

Result<double> parse_nodata(std::string_view text) {
  if (text == "none") return no_data;
  const auto value = parse_number<double>(text);
  if (value && (std::isnan(*value) || *value == std::floor(*value)) && *value != no_data)
    return *value;
  return fail(Problem::bad_input, "--nodata must be none, nan, or a whole number other than {}.",
              no_data);
}

Result<std::unique_ptr<CellSource>> open_raster(const std::string& path,
                                                const RasterOptions& options) {
  TRY_ASSIGN(auto files, Snapshot::of(path, options));
  return open_raster(files);
}

Result<std::unique_ptr<CellSource>> open_raster(const std::shared_ptr<Snapshot>& files) {
  TRY_ASSIGN(StoredRaster stored, open_stored_raster(files));
  return make_readable(std::move(stored), files->options());
}

Result<StoredRaster> open_stored_raster(const std::shared_ptr<Snapshot>& files) {
  auto raster = std::make_unique<Raster>(files);
  TRY(files->run_and_confirm_errors([&] { return raster->describe(); }));
  StoredRaster stored{nullptr, raster->top_down_only(), raster->is_transposed()};
  stored.cells = std::move(raster);
  return stored;
}

Result<std::unique_ptr<CellSource>> make_readable(StoredRaster raster,
                                                  const RasterOptions& options) {
  const auto upright =
      raster.is_transposed ? transposed : [](std::unique_ptr<CellSource> same) { return same; };
  if (raster.top_down_only) return spool(std::move(raster.cells), options.spool_bytes).map(upright);
  return upright(std::move(raster.cells));
}

}  // namespace patchcensus
