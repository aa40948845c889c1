#include "census/chip_reader.h"

namespace patchcensus {

std::optional<ChipReader> ChipReader::open(const CellSource& source, const Job& job,
                                           const Rect& rect, std::span<const Parcel> parcels) {
  const auto* map = dynamic_cast<const PackedMap*>(&source);
  if (map == nullptr || !job.uses_graphs() || parcels.empty()) return std::nullopt;
  const PackGrid grid = map->manifest().grid();
  const size_t pack = grid.index_at(rect.col, rect.row);
  const PackEntry& entry = map->manifest().packs[pack];
  if (!entry.chips && entry.uniform.value_or(no_data) == no_data) return std::nullopt;
  Strips strips = 0;
  for (const Parcel& parcel : parcels) {
    strips |= strips_touching(intersect(parcel.box, rect), grid.rect_of(pack));
  }
  return ChipReader(*map, pack, strips);
}

Result<const PackChips*> ChipReader::read() {
  thread_local PackChips chips;
  if (!is_read_) TRY(map_->read_chips(pack_, strips_, chips));
  is_read_ = true;
  return &chips;
}

}  // namespace patchcensus
