#include "regions/shared_masks.h"

#include <utility>

namespace patchcensus {
namespace {

constexpr size_t most_bytes_of_shared_masks = 2 << 20;
constexpr size_t bytes_round_a_shared_mask = 256;

thread_local SharedMasks* masks_of_thread = nullptr;

std::vector<int64_t> key_of_mask(std::span<const PlacedPolygon> placed_polygons, const Rect& rect) {
  std::vector<int64_t> key{rect.col, rect.row, rect.cols, rect.rows};
  for (const auto& [box, region, polygon] : placed_polygons) {
    key.insert(key.end(),
               {box.col, box.row, box.cols, box.rows, region, polygon ? int64_t{*polygon} : -1});
  }
  return key;
}

}  // namespace

SharedMasks::SharedMasks(const RegionSet* set)
    : set_(set), outer_(std::exchange(masks_of_thread, this)) {}

SharedMasks::~SharedMasks() {
  masks_of_thread = outer_;
}

std::shared_ptr<const Mask> SharedMasks::mask_of(const RegionSet& set,
                                                 std::span<const PlacedPolygon> placed_polygons,
                                                 const Rect& rect, const Ruler& ruler) {
  const auto draw = [&] {
    return std::make_shared<const Mask>(set, placed_polygons, rect, &ruler);
  };
  SharedMasks* const shared = masks_of_thread;
  if (shared == nullptr || shared->set_ != &set) return draw();
  std::vector<int64_t> key = key_of_mask(placed_polygons, rect);
  if (const auto known = shared->masks_.find(key); known != shared->masks_.end())
    return known->second;
  auto mask = draw();
  const size_t bytes = bytes_round_a_shared_mask + std::span(key).size_bytes() +
                       mask->spans_of_rows(rect.row, rect.end_row()).size_bytes();
  if (shared->held_bytes_ + bytes <= most_bytes_of_shared_masks) {
    shared->held_bytes_ += bytes;
    shared->masks_.emplace(std::move(key), mask);
  }
  return mask;
}

}  // namespace patchcensus
