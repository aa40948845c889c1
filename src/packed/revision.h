// A map that is an imported one with some changes. Its import copies the packs that are unchanged,
// and the indexes of those, instead of writing them again (journal/corrected-imports.md).
//
// The two maps share no object of the store, so removing one never harms the other.
#pragma once

#include "packed/packed_map.h"
#include "packed/write_map.h"

namespace patchcensus {

class Revision : public CellSource {
 public:
  // Null if the map that was changed is not an imported one.
  [[nodiscard]] virtual const PackedMap* earlier() const = 0;

  // True only if every cell there is as in the earlier map.
  [[nodiscard]] virtual bool is_unchanged(const Rect& rect) const = 0;
};

// Null unless the source is a revision whose packs can be copied.
[[nodiscard]] const Revision* as_revision(const CellSource& source);

// Lists those packs of `rect` that it has copied. It leaves out any whose objects are missing or
// damaged, so that writing them reports that.
[[nodiscard]] Result<PackList> copy_unchanged_packs(const Revision& map, const Rect& rect,
                                                    const MapDestination& to);

}  // namespace patchcensus
