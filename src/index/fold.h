// The fold: the index of one pack. It answers any reclass, under either connectivity, and a job
// reads little more of it than the patches that the job has.
//
// A *node* is a 4-way patch of the map's own classes. A reclass never splits a node. It only merges
// classes, and so joins nodes that touch. Most nodes are small and touch few classes, so all that
// can become of them is worked out when the fold is built. They are *folded* away, and only the
// other nodes, the *hubs*, are left for a job to unite: about one in fifty.
//
//     F F F W W
//     F g g W W     F and W are hubs. g has 2 cells and 6 faces: 5 against F, and 1 against W.
//     F F F W W
//
//     Merged     Not merged with them     Record
//     g          F, W                     a closed patch of 2 cells and 6 faces
//     g, F                                F gains 2 cells and 6 - 10 faces
//     g, W                                W gains 2 cells and 6 - 2 faces
//     g, F, W                             W loses 2 cells and 6 faces, since F has them already
//     F, W                                F and W are one patch, and lose 4 faces
//
// The first two columns are a record's *condition*. A job takes every record whose condition holds,
// so one that merges all three classes takes the last four. The gains and losses are *terms*. They
// are simply added up, and only the sum for a whole patch has a meaning.
//
// format.h says how the records are stored, and build/build.cpp how they are found.
#pragma once

#include <string>
#include <string_view>

#include "grid/cells.h"
#include "grid/map_info.h"

namespace patchcensus {

// The name of an index file ends like this, so that a release with another format builds its own.
inline constexpr std::string_view index_extension = ".index3";

// The bytes of an index file. Where the cells are so close to noise that a fold would cost more
// than they do, the file only says so. `identity` stands for all that the fold depends on, so that
// no other can be taken for it.
// Requires: `cells` are those of one pack of `map`, and their palette names each class once at
// most.
[[nodiscard]] std::string build_fold(Cells cells, const MapInfo& map, uint64_t identity);

}  // namespace patchcensus
