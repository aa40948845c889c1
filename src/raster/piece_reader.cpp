#include "raster/piece_reader.h"

#include "raster/blocks.h"

namespace patchcensus {
namespace {

constexpr size_t most_open = 4;  // Four pieces meet at a corner.

bool overlaps(const MosaicView& view) {
  uint64_t cells = 0;
  for (const MosaicPiece* piece : view.pieces) {
    cells += intersect(view.rect, piece->rect).cell_count();
  }
  for (const Rect& gap : view.gaps) cells += gap.cell_count();
  return cells != view.rect.cell_count();
}

}  // namespace

Result<bool> PieceReader::read(const MosaicView& view, GDALDataType type, uint8_t* values) {
  if (view.pieces.empty() || overlaps(view) ||
      !std::ranges::all_of(view.pieces, &MosaicPiece::verbatim)) {
    return false;
  }
  for (const MosaicPiece* piece : view.pieces) {
    TRY_ASSIGN(const OpenPiece* source, open(piece->path));
    const ErrorTrap trap;
    GDALRasterBandH band = GDAL(GDALGetRasterBand)(source->dataset.get(), piece->band);
    const Rect to = intersect(view.rect, piece->rect);
    const Rect from{to.col + piece->col_shift, to.row + piece->row_shift, to.cols, to.rows};
    if (band == nullptr || GDAL(GDALGetRasterDataType)(band) != type ||
        !rect_of(band).contains(from)) {
      return false;
    }
    const int64_t first = (to.row - view.rect.row) * view.rect.cols + (to.col - view.rect.col);
    if (!read_values(band, from, values + first * value_bytes_of(band), view.rect.cols) ||
        trap.sprung()) {
      return fail(source->file.unreadable(trap));
    }
  }
  return true;
}

Result<> PieceReader::check_sizes(const MosaicView& view) {
  for (const MosaicPiece* piece : view.pieces) {
    if (!piece->inner.empty()) TRY(check_sizes(view_within(view.rect, *piece)));
    if (piece->needed.empty() || !checked_.insert(piece).second) continue;
    const auto source = open(piece->path);
    if (!source) continue;  // Reading it will say why.
    TRY(check_size(*piece, (*source)->dataset.get()));
  }
  return {};
}

Result<const PieceReader::OpenPiece*> PieceReader::open(const std::string& path) {
  for (const OpenPiece& piece : open_) {
    if (piece.file.name() == path) return &piece;
  }
  TRY_ASSIGN(RasterFile file, RasterFile::locate(path, {}));
  TRY_ASSIGN(Dataset dataset, file.open());
  if (open_.size() == most_open) open_.erase(open_.begin());
  open_.push_back({std::move(file), std::move(dataset)});
  return &open_.back();
}

}  // namespace patchcensus
