#include "packed/map_pictures.h"

#include "grid/paste.h"
#include "grid/transpose.h"
#include "packed/overview.h"
#include "packed/shrink.h"
#include "store/promised.h"

namespace patchcensus {
namespace {

// Views and overviews lie as the map's cells are stored.
Cells upright(Cells stored, const PackedMap& map) {
  if (!map.is_transposed()) return stored;
  Cells picture;
  transpose(stored, picture);
  return picture;
}

}  // namespace

int MapPictures::top_level() const {
  const Shape shape = map_->info().shape;
  int level = 0;
  while ((picture_side << level) < std::max(shape.cols, shape.rows)) ++level;
  return level;
}

Result<Cells> MapPictures::draw(int level, int64_t across, int64_t down) const {
  const int64_t side = picture_side << std::clamp(level, 0, top_level());
  const Rect map = map_->info().rect();
  if (level < 0 || level > top_level() || across < 0 || across >= divide_up(map.cols, side) ||
      down < 0 || down >= divide_up(map.rows, side)) {
    return fail(Problem::not_found, "That picture lies outside the map; see the map's layout.");
  }
  const Rect rect = intersect({across * side, down * side, side, side}, map);
  Cells picture;
  Paste paste(shrunk(rect, level), picture);
  if (level >= thumbnail_level(map_->info().shape)) {
    TRY_ASSIGN(const Cells* overview, overview_at(level));
    TRY(paste.add(*overview));
  } else if (level >= view_level) {
    for (const size_t index : manifest().grid().touching(rect)) {
      TRY_ASSIGN(const Cells view, view_of(index));
      TRY(paste.add(shrink(view, level - view_level)));
    }
  } else {
    Cells cells;
    for (const Rect& block : tiles_of(rect, map_->chunk_shape())) {
      TRY(map_->read(block, cells));
      TRY(paste.add(shrink(cells, level)));
    }
  }
  return picture;
}

Result<Cells> MapPictures::view_of(size_t index) const {
  const PackEntry& pack = manifest().packs[index];
  const size_t number = map_->stored_number(index);
  const Rect rect = shrunk(map_->as_stored().grid().rect_of(number), view_level);
  if (pack.uniform) return upright(filled_with(*pack.uniform, rect), *map_);
  const auto decode = [&](std::string_view bytes) { return decode_view(bytes, rect, pack); };
  TRY_ASSIGN(Cells view,
             read_promised(*store_, folder_ + view_name(number, pack), import_again, decode));
  return upright(std::move(view), *map_);
}

Result<const Cells*> MapPictures::overview_at(int level) const {
  const std::lock_guard lock(mutex_);
  const int first = thumbnail_level(map_->info().shape);
  if (overviews_.empty()) {
    const auto decode = [&](std::string_view bytes) {
      return decode_overview(bytes, map_->as_stored());
    };
    TRY_ASSIGN(Cells whole, read_promised(*store_, folder_ + overview_name, import_again, decode));
    overviews_[first] = upright(std::move(whole), *map_);
  }
  if (!overviews_.contains(level)) overviews_[level] = shrink(overviews_[first], level - first);
  return &overviews_.at(level);
}

}  // namespace patchcensus
