// The maps of a query's order, as its series' history gives them. No manifest is read.
#pragma once

#include "analyses/inputs.h"
#include "history/place_history.h"
#include "packed/packed_map.h"

namespace patchcensus {

// Within a larger place, most packs are whole, and their indexes are quicker than their cells.
inline constexpr uint64_t most_cells_from_a_history = uint64_t{1} << 28;

// Whether the job reads only the cells round its regions or its window.
[[nodiscard]] bool suits_a_history(const Job& job);

// The folder of the history that all maps of a query's order list, or else nothing.
[[nodiscard]] std::string history_of(const Order& order);

class YearsOfQuery {
 public:
  using OpenMap = std::function<Result<std::shared_ptr<const PackedMap>>(const std::string&)>;

  // Null if the history cannot serve. `open_map` is for what it turns out to lack later.
  [[nodiscard]] static Result<std::shared_ptr<const YearsOfQuery>> open(const Order& order,
                                                                        PlaceHistory::Terms terms,
                                                                        const OpenMap& open_map);

  // Its imported() has the map's description and classes, but no packs.
  // Requires: it is one of the order's maps.
  [[nodiscard]] std::shared_ptr<const CellSource> map(const std::string& folder) const {
    return maps_.at(folder);
  }

  // False if the maps' own cells should be read instead.
  [[nodiscard]] Result<bool> fetch(std::span<const Rect> places) const;

  // The numbers of the order's maps, in the order in which they are read most quickly.
  [[nodiscard]] const std::vector<size_t>& turns() const { return turns_; }

  // True only if both maps have the same description, and the same cells wherever any map has been
  // read so far. Requires: `earlier` does not come after `later` in turns().
  [[nodiscard]] bool look_alike(size_t earlier, size_t later) const;

 private:
  std::shared_ptr<PlaceHistory> history_;
  std::map<std::string, std::shared_ptr<const CellSource>> maps_;
  std::vector<size_t> year_of_;  // Each of the order's maps.
  std::vector<size_t> turns_;
};

}  // namespace patchcensus
