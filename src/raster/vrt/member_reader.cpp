#include "raster/vrt/member_reader.h"

#include "raster/band_choice.h"
#include "raster/blocks.h"
#include "raster/vrt/member_values.h"

namespace patchcensus {
namespace {

constexpr size_t most_open = 4;  // Four members meet at a corner.

bool overlaps(const MosaicView& view) {
  uint64_t cells = 0;
  for (const MosaicMember* member : view.members) {
    cells += intersect(view.rect, member->rect).cell_count();
  }
  for (const Rect& gap : view.gaps) cells += gap.cell_count();
  return cells != view.rect.cell_count();
}

}  // namespace

Result<bool> MemberReader::read(const MosaicView& view, GDALRasterBandH mosaic, uint8_t* values,
                                const ReadChecks& checks) {
  if (view.members.empty() || overlaps(view) ||
      !std::ranges::all_of(view.members, &MosaicMember::verbatim)) {
    return false;
  }
  for (const MosaicMember* member : view.members) {
    TRY_ASSIGN(const OpenMember* source, open(member->path));
    const ErrorTrap trap;
    GDALRasterBandH band = GDAL(GDALGetRasterBand)(source->dataset.get(), member->band);
    const Rect to = intersect(view.rect, member->rect);
    const Rect from{to.col + member->col_shift, to.row + member->row_shift, to.cols, to.rows};
    if (band == nullptr || !have_same_type(band, mosaic) || !rect_of(band).contains(from) ||
        stand_in_for_invalid(band)) {
      return false;
    }
    const int64_t first = (to.row - view.rect.row) * view.rect.cols + (to.col - view.rect.col);
    TRY_ASSIGN(const bool done, checks.watch(band, [&] {
      return read_values(band, from, values + first * value_bytes_of(band), view.rect.cols);
    }));
    if (!done || trap.sprung()) return unreadable(member->path, trap);
  }
  return true;
}

Result<> MemberReader::check(const MosaicView& view, bool sizes) {
  for (const MosaicMember* member : view.members) {
    if (!member->inner.empty()) TRY(check(view_within(view.rect, *member), sizes));
    if (!checked_.insert(member).second) continue;
    pin_member(member->path);
    const auto source = open(member->path);
    if (!source) continue;  // Reading it will say why.
    if (sizes && !member->needed.empty()) TRY(check_size(*member, (*source)->dataset.get()));
    TRY(check_header(*member, (*source)->dataset.get()));
  }
  return {};
}

Result<const MemberReader::OpenMember*> MemberReader::open(const std::string& path) {
  for (const OpenMember& member : open_) {
    if (member.path == path) return &member;
  }
  TRY_ASSIGN(Dataset dataset, open_dataset(path));
  if (open_.size() == most_open) open_.erase(open_.begin());
  open_.push_back({path, std::move(dataset)});
  return &open_.back();
}

}  // namespace patchcensus
