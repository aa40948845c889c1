// Weighs each cell of a region by the size of its whole patch, which may reach far outside it.
//
//     +-------+       A patch that closes within the rectangle is settled at once. One that is
//     still | g (F)F|F F    open keeps its *share*: the size of what lies in the region. Shares
//     climb the
//     +-------+       tree with the summary, until the patch closes or its whole size is learnt.
#pragma once

#include "census/summarizer.h"
#include "metrics/ruler.h"
#include "regions/region_set.h"

namespace patchcensus {

using WholeSums = std::map<uint32_t, SumsAcrossBorders>;

struct Share {
  uint32_t patch = 0;  // An index into Summary::open.
  uint32_t region = 0;
  Uint128 size = 0;
};

// A run of one patch on the rim of a pack (census/landmarks.h).
struct Mark {
  uint64_t at = 0;
  uint32_t length_cells = 0;
  uint32_t patch = 0;
};

struct WeighedSummary : Summary {
  std::vector<Share> shares;
  std::vector<Mark> marks;
};

// For one thread.
class Weigher {
 public:
  struct Hooks {
    std::function<bool()> abandoned;  // If set.
    Rect marked;  // The next is asked about each part of a pack that meets this.
    std::function<std::vector<Mark>(const Summary&)> marks_of;
    std::function<void(const Mark&, const Patch&)> on_closed_mark;  // If set.
  };

  // Requires: `source` and `set` outlive it. Without polygons, the set may be null.
  Weigher(const CellSource& source, const Job& job, const RegionSet* set, Hooks hooks);

  // `polygons` have all that meet `rect`.
  [[nodiscard]] Result<WeighedSummary> weigh(const Rect& rect,
                                             std::span<const PlacedPolygon> polygons);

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
  Result<WeighedSummary> weigh_uncut(const Rect& rect, const std::vector<uint32_t>& regions);
  Result<WeighedSummary> weigh_cells(const Cells& cells, const Rect& rect,
                                     std::span<const PlacedPolygon> polygons);
  WeighedSummary carry(WeighedSummary pieces, Joined joined, const std::vector<Patch>& closed);

  const CellSource& source_;
  Job job_;
  Frame frame_;
  const RegionSet* set_;
  Hooks hooks_;
  Ruler ruler_;
  Summarizer summarizer_;
};

void write(Writer& out, const WholeSums& sums);
[[nodiscard]] WholeSums read_whole_sums(Reader& in);

}  // namespace patchcensus
