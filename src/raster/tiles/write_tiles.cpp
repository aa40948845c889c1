#include "raster/tiles/write_tiles.h"

#include <tbb/parallel_for_each.h>
#include <tbb/task_arena.h>

#include "base/first_error.h"
#include "raster/publishing/publication.h"
#include "raster/write_geotiff.h"

namespace patchcensus {
namespace {

// One rectangle of a map, as a map of its own. It has only what a GeoTIFF stores.
class Cutout final : public CellSource {
 public:
  Cutout(const CellSource& whole, const Rect& rect)
      : whole_(whole),
        rect_(rect),
        info_{.shape = {rect.cols, rect.rows},
              .transform = whole.info().transform,
              .crs_wkt = whole.info().crs_wkt,
              .legend = whole.info().legend} {
    const auto [x, y] =
        transformed(info_.transform, static_cast<double>(rect.col), static_cast<double>(rect.row));
    info_.transform[0] = x;
    info_.transform[3] = y;
  }

  [[nodiscard]] const MapInfo& info() const override { return info_; }
  [[nodiscard]] Shape chunk_shape() const override { return whole_.chunk_shape(); }

  [[nodiscard]] Result<> read(const Rect& rect, Cells& cells) const override {
    TRY(whole_.read({rect.col + rect_.col, rect.row + rect_.row, rect.cols, rect.rows}, cells));
    cells.move_to(rect.col, rect.row);
    return {};
  }

 private:
  const CellSource& whole_;
  Rect rect_;
  MapInfo info_;
};

}  // namespace

Result<> write_tiles(const CellSource& source, const std::vector<Rect>& tiles,
                     const std::string& folder, int threads, const ProgressSink& progress) {
  namespace fs = std::filesystem;
  const fs::path destination = (fs::path(folder) / "").parent_path();  // With no slash at its end.
  std::error_code cause;
  if (fs::exists(destination, cause)) {
    return fail(Problem::bad_input, "{} exists already; choose a new folder.", folder);
  }
  Publication publication(/*overwrite=*/false);
  TRY_ASSIGN(const StagedOutput* output, publication.add(destination));
  if (!fs::create_directory(output->path(), cause)) return output->cannot_write(cause.message());

  FirstError error;
  const int64_t at_once = std::max<int64_t>(std::ssize(tiles), 1);  // A part may have no tile.
  const auto threads_per_tile = static_cast<int>(divide_up(threads, at_once));
  tbb::task_arena(threads).execute([&] {
    tbb::parallel_for_each(tiles, [&](const Rect& tile) {
      if (error.failed()) return;
      if (source.is_gap(tile)) return progress(tile.cell_count());
      const std::string path = fmt::format("{}/{}-{}.tif", output->path(), tile.row, tile.col);
      error.note(write_geotiff(Cutout(source, tile), *output, path, threads_per_tile, progress));
    });
  });
  TRY(error.result());
  return publication.publish();
}

}  // namespace patchcensus
