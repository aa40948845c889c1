// Weighs each cell of a region by the size of its whole patch, which may reach far outside it.
//
//     +-------+       A patch that closes within the rectangle is settled at once. One that is
//     | g (F)F|F F    still open keeps its *share*: the size of what lies in the region. Shares
//     +-------+       climb the tree, until the patch closes or its whole size is learnt.
//
// Where no region lies, only the patches on a pack's rim matter, which are a small part of its
// fold. Where a large region's border cuts a pack, only the smaller side is labeled, and a worker
// remembers the outcome (journal/large-queries.md).
#pragma once

#include "census/pack_rims.h"
#include "census/summarizer.h"
#include "grid/ruler.h"
#include "regions/mask.h"

namespace patchcensus {

using WholeSums = std::map<uint32_t, SumsAcrossBorders>;

// For one thread.
class Weigher {
 public:
  struct Hooks {
    std::function<bool()> abandoned;  // If set.
    Rect marked;                      // The packs that meet this get marks.
    std::function<void(const Mark&, const Patch&)> on_closed_mark;  // If set.

    // If there are any, they become shares, and patches of other classes may be left out.
    std::span<const Anchor> anchors;
  };

  // Requires: `source` and `set` outlive it. Without polygons, the set may be null.
  Weigher(const CellSource& source, const Job& job, const RegionSet* set, Hooks hooks);

  // `polygons` have all that meet `rect`.
  [[nodiscard]] Result<WeighedSummary> weigh(const Rect& rect,
                                             std::span<const PlacedPolygon> polygons);

  // Weighs `box`, and then strip after strip round it, until no share is left or it has all of
  // `within`. `take_shares` is called after each step.
  [[nodiscard]] Result<WeighedSummary> follow(
      const Rect& box, std::span<const PlacedPolygon> polygons, const Rect& within,
      const std::function<void(WeighedSummary&)>& take_shares);

  // Requires: `first` lies directly west or north of `second`.
  [[nodiscard]] WeighedSummary join(WeighedSummary first, const WeighedSummary& second);

  // Closes what crosses the antimeridian. Requires: `whole` is all of the landscape.
  void finish(WeighedSummary whole);

  void settle(const Share& share, Code code, Uint128 whole_size) {
    sums[share.region][code].add_product(static_cast<Int128>(share.size),
                                         static_cast<Int128>(whole_size));
  }

  WholeSums sums;  // Of all that is settled.

 private:
  Result<WeighedSummary> weigh(const Rect& rect, std::span<const PlacedPolygon> polygons,
                               bool is_within_pack);
  [[nodiscard]] std::optional<std::vector<uint32_t>> regions_that_fill(
      const Rect& rect, std::span<const PlacedPolygon> near) const;
  [[nodiscard]] std::vector<PlacedPolygon> polygons_near(
      const Rect& rect, std::span<const PlacedPolygon> polygons) const;
  [[nodiscard]] bool has_one_large_region(const Rect& rect,
                                          std::span<const PlacedPolygon> near) const;
  [[nodiscard]] std::optional<Summary> rim_from_fold(const Rect& pack) const;
  Result<WeighedSummary> recall_border(const Rect& pack, const Mask& mask,
                                       std::span<const PlacedPolygon> own);
  Result<WeighedSummary> weigh_smaller_side(const Rect& pack, const Mask& mask,
                                            std::span<const PlacedPolygon> own);
  Result<WeighedSummary> weigh_by_fold(Summary rim, const Rect& box,
                                       std::span<const PlacedPolygon> polygons);
  Result<WeighedSummary> weigh_uncut(const Rect& rect, const std::vector<uint32_t>& regions);
  Result<WeighedSummary> weigh_cells(const Cells& cells, const Rect& rect,
                                     std::span<const PlacedPolygon> polygons);
  WeighedSummary carry(WeighedSummary pieces, Joined joined, const std::vector<Patch>& closed);

  const CellSource& source_;
  Job job_;
  Frame frame_;
  const RegionSet* set_;
  Hooks hooks_;
  Rect anchored_;             // Holds the packs of the anchors,
  std::vector<Code> sought_;  // and these are their classes.
  Ruler ruler_;
  Summarizer summarizer_;
  bool is_for_one_border_ = false;  // It weighs one region's part of one pack,
  bool takes_outside_ = false;      // or else all the rest of that pack.
};

void write(Writer& out, const WholeSums& sums);
[[nodiscard]] WholeSums read_whole_sums(Reader& in);

}  // namespace patchcensus
