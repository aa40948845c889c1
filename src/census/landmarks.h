// The whole sizes of a small region's patches, without the rest of the map (journal/landmarks.md).
//
//     +---FF--------+     One census of the whole landscape notes where its large patches meet the
//     | : F  :      |     rims of the packs, and how large they are. Those are its *landmarks*.
//     | :(F g):     |     A rectangle round the region then grows, until each of the region's
//     | :....:      |     patches has closed, as g has, or has met a landmark, as F has.
//
// Landmarks only end the growing early. With fewer of them, or none, the sums are the same.
#pragma once

#include "census/whole_sizes.h"

namespace patchcensus {

struct Landmark {
  uint64_t at = 0;  // As in Mark.
  uint32_t length_cells = 0;
  Uint128 whole_size = 0;
};

// A small patch is soon followed to its end, unless the antimeridian is in the way.
[[nodiscard]] bool is_worth_a_landmark(const Mark& mark, const Patch& whole, const Frame& frame);

[[nodiscard]] std::string encode_landmarks(std::vector<Landmark> landmarks);
[[nodiscard]] Result<std::vector<Landmark>> decode_landmarks(std::string_view bytes);

// The same bytes, with only what a region within `place` needs: about 2 kB for each pack.
[[nodiscard]] std::string landmarks_for(const Rect& place, std::string_view landmarks);

// Adds the sums of the polygons' cells in the blocks of `box` to the weigher's.
// Requires: it marks all of `bounds`, which are the landscape's, and the landmarks ascend.
[[nodiscard]] Result<> follow_to_landmarks(Weigher& weigher, const Rect& box,
                                           std::span<const PlacedPolygon> polygons,
                                           const Rect& bounds,
                                           const std::vector<Landmark>& landmarks);

// Requires: the landmarks are of this source, under this job's window and classes.
[[nodiscard]] Result<WholeSums> sum_by_landmarks(const CellSource& source, const Job& job,
                                                 const RegionSet& set, std::string_view landmarks,
                                                 std::function<bool()> abandoned = {});

}  // namespace patchcensus
