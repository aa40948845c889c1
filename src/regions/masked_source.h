// A map as one region sees it: all that lies outside the region is no-data. The ordinary census of
// this is the region's census, so labeling and merging know nothing of polygons.
#pragma once

#include "grid/source.h"
#include "index/map_index.h"
#include "regions/mask.h"

namespace patchcensus {

// Unlike other sources, it is for one thread.
class MaskedSource final : public CellSource, public MapIndex {
 public:
  // `reclass` is the one that the reader will apply. Requires: all three outlive this, and only
  // what lies within the mask's rectangle is asked for.
  MaskedSource(const CellSource& map, const Mask& mask, const Reclass& reclass)
      : map_(map), mask_(mask), reclass_(reclass) {}

  [[nodiscard]] const MapInfo& info() const override { return map_.info(); }
  [[nodiscard]] Shape chunk_shape() const override { return map_.chunk_shape(); }
  [[nodiscard]] Result<> read(const Rect& rect, Cells& cells) const override;
  [[nodiscard]] std::optional<Code> uniform_code(const Rect& rect) const override;
  [[nodiscard]] const MapIndex* index() const override { return map_.index() ? this : nullptr; }

  [[nodiscard]] Origin origin_of(const Rect& rect) const override {
    const Origin beneath = map_.index()->origin_of(rect);
    // Our spans would not show a mask beneath this one.
    return beneath.is_cut ? Origin{} : Origin{beneath.map, coverage_of(rect) != Coverage::all};
  }
  [[nodiscard]] bool load_fold_of(const Rect& rect, const FoldQuery& query,
                                  LoadedFold& fold) const override;
  [[nodiscard]] const PackChips* chips_of(const Rect& rect) const override {
    return map_.index()->chips_of(rect);
  }
  [[nodiscard]] std::vector<RowSpan> spans_of(const Rect& rect) const override;
  [[nodiscard]] Result<> read_regrouped(const Rect& rect, const Reclass& reclass,
                                        Cells& cells) const override;
  [[nodiscard]] std::pair<int64_t, int64_t> columns_with_data(const Rect& rect) const override {
    return mask_.columns_in(rect);
  }

 private:
  [[nodiscard]] Coverage coverage_of(const Rect& rect) const;
  [[nodiscard]] Result<> blank_the_outside(Cells& cells, const Reclass& to_come) const;

  const CellSource& map_;
  const Mask& mask_;
  const Reclass& reclass_;
  mutable std::pair<Rect, Coverage> last_coverage_;  // A census asks about each rectangle twice.
};

// Makes `blank` the byte of no-data, and of all other cells. The spans are in row-major order.
void blank_all_but(std::span<const RowSpan> spans, uint8_t blank, Cells& cells);

}  // namespace patchcensus
