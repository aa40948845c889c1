#include "cli/clip_on_grid.h"

#include <cstring>

#include "census/edit_options.h"
#include "census/fit_to_map.h"
#include "census/same_place.h"
#include "grid/reclass.h"
#include "raster/crs/same_crs.h"

namespace patchcensus {
namespace {

class ClipOnGrid final : public CellSource {
 public:
  // `place` is where the clip lies on the grid, and may reach beyond that.
  ClipOnGrid(std::shared_ptr<const CellSource> clip, const MapInfo& grid, const Rect& place)
      : clip_(std::move(clip)), place_(place), info_(clip_->info()) {
    info_.shape = grid.shape;
    info_.cell = grid.cell;
    info_.transform = grid.transform;
    info_.ground = grid.ground;
    info_.wraps = grid.wraps;
    info_.turn_cols = grid.turn_cols;
    info_.is_cylindrical = grid.is_cylindrical;
    info_.distortion = grid.distortion;
    info_.scales = grid.scales;
  }

  [[nodiscard]] const MapInfo& info() const override { return info_; }
  [[nodiscard]] Shape chunk_shape() const override { return clip_->chunk_shape(); }
  [[nodiscard]] Result<> check_unchanged() const override { return clip_->check_unchanged(); }
  [[nodiscard]] std::vector<Code> classes_met() const override { return clip_->classes_met(); }
  [[nodiscard]] std::vector<std::string> late_warnings() const override {
    return clip_->late_warnings();
  }

  [[nodiscard]] Result<> read(const Rect& rect, Cells& cells) const override {
    const Rect part = intersect(rect, place_);
    Cells own;
    own.palette.fill(no_data);
    uint8_t gap = 0;
    if (!part.empty()) {
      TRY(clip_->read({part.col - place_.col, part.row - place_.row, part.cols, part.rows}, own));
      if (part != rect) {
        TRY_ASSIGN(gap, byte_for_no_data(own, {}));
      }
    }
    cells.reset(rect);
    cells.palette = own.palette;
    std::memset(cells.data(), gap, rect.cell_count());
    for (int64_t row = 0; row < part.rows && !part.empty(); ++row) {
      std::memcpy(cells.data() + (part.row - rect.row + row) * rect.cols + part.col - rect.col,
                  own.data() + row * part.cols, part.cols);
    }
    return {};
  }

 private:
  std::shared_ptr<const CellSource> clip_;
  Rect place_;
  MapInfo info_;
};

std::optional<Rect> bbox_in_cells(Job job, MapInfo map) {
  return fit_to_map(job, map) ? job.window : std::nullopt;
}

}  // namespace

std::shared_ptr<const CellSource> with_extent_of(const MapInfo& first,
                                                 std::shared_ptr<const CellSource> other,
                                                 const Job& job) {
  // A mapping unit depends on cells beyond the bbox, which the two maps do not share.
  if (!job.request.contains("bbox") || sieve_of(job) || other->imported() != nullptr) return other;
  const MapInfo& clip = other->info();
  const auto here = bbox_in_cells(job, first);
  const auto there = bbox_in_cells(job, clip);
  if (!here || !there || here->cols != there->cols || here->rows != there->rows) return other;
  const Rect place{here->col - there->col, here->row - there->row, clip.shape.cols,
                   clip.shape.rows};
  Geotransform expected = first.transform;
  const auto [x, y] =
      transformed(expected, static_cast<double>(place.col), static_cast<double>(place.row));
  expected[0] = x;
  expected[3] = y;
  if (place == first.rect() || !agree_on(clip.rect(), expected, clip.transform) ||
      !is_same_crs(first.crs_wkt, clip.crs_wkt).value_or(false)) {
    return other;
  }
  return std::make_shared<ClipOnGrid>(std::move(other), first, place);
}

}  // namespace patchcensus
