// Draws any square of an imported map at any level (shrink.h).
//
//     levels 0 to 2    from the cells of up to four blocks
//     levels 3 to 5    from the views of up to sixteen packs
//     6 and above      from the overview, which is read once and kept
#pragma once

#include <mutex>

#include "packed/packed_map.h"

namespace patchcensus {

inline constexpr int64_t picture_side = 512;

// Every method may be called from many threads at once.
class MapPictures {
 public:
  MapPictures(std::shared_ptr<Store> store, std::string folder, std::unique_ptr<PackedMap> map)
      : store_(std::move(store)), folder_(std::move(folder)), map_(std::move(map)) {}

  [[nodiscard]] const Manifest& manifest() const { return map_->manifest(); }

  // The first level at which one picture holds the whole map.
  [[nodiscard]] int top_level() const;

  // Pictures are counted across and down from the map's corner, and cut off at its edges.
  [[nodiscard]] Result<Cells> draw(int level, int64_t across, int64_t down) const;

 private:
  [[nodiscard]] Result<Cells> view_of(size_t index) const;
  [[nodiscard]] Result<const Cells*> overview_at(int level) const;

  std::shared_ptr<Store> store_;
  std::string folder_;
  std::unique_ptr<PackedMap> map_;

  mutable std::mutex mutex_;
  mutable std::map<int, Cells> overviews_;  // By level. None ever changes.
};

}  // namespace patchcensus
