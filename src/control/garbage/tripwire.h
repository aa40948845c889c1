// A full bucket takes no notice of a removal (control/whole.h), but it does take a removal. So
// while there is room, a collector lays a *tripwire* of two empty objects. Before it empties a
// folder without a notice, it removes one of them, and a newer ledger can see that.
//
//     ledger/tripwires/<generation>/laid_<node>
//     ledger/tripwires/<generation>/intact_<node>
//
// These functions block.
#pragma once

#include "store/store.h"

namespace patchcensus {

// Whether it is broken or not.
[[nodiscard]] Result<bool> has_tripwire(Store& store, uint64_t generation);

// Does nothing if that generation has one, so that a broken one stays broken.
[[nodiscard]] Result<> lay_tripwire(Store& store, uint64_t generation, const std::string& node);

[[nodiscard]] Result<> break_tripwires(Store& store, uint64_t generation);

// By a ledger of generation `first` or later, and before `end`. It is missing if `first` laid none,
// as in version 0.2.0 or in a bucket that never had room.
[[nodiscard]] Result<bool> is_tripwire_broken_or_missing(Store& store, uint64_t first,
                                                         uint64_t end);

}  // namespace patchcensus
