// How far the sizes on a projected map are from those on the ground, and what follows from that.
#pragma once

#include <string_view>
#include <vector>

#include "grid/rect.h"

namespace patchcensus {

// Up to the first of these a distortion goes unmentioned, and over the second it spoils a figure.
inline constexpr double negligible_distortion = 0.01;
inline constexpr double tolerated_distortion = 0.1;

// The sizes that a figure relies on, or those that a map cannot give.
struct Sizes {
  bool areas = false;
  bool lengths = false;
  bool shares = false;  // Of an area. They survive if all cells are off by nearly the same factor.

  [[nodiscard]] bool any() const { return areas || lengths || shares; }
  [[nodiscard]] Sizes operator&(const Sizes& other) const {
    return {areas && other.areas, lengths && other.lengths, shares && other.shares};
  }
  bool operator==(const Sizes&) const = default;
};

// At one place, the size on the map over that on the ground. NaN where the map is off the Earth.
struct LocalScale {
  double area = 1;
  double length = 1;  // In the direction in which it is furthest from 1.
};

// A map has this many of them across and down, from its first cell to its last.
inline constexpr int64_t scales_per_side = 33;

// The worst over some part of a map, in thousandths. All are zero if they are negligible.
struct Distortion {
  uint16_t area = 0;
  uint16_t length = 0;
  uint16_t unevenness = 0;  // By how much the largest scale of areas exceeds the least.

  [[nodiscard]] static Distortion over(const std::vector<LocalScale>& scales);

  [[nodiscard]] Sizes spoils() const;
  bool operator==(const Distortion&) const = default;
};

// Those of a map's `scales` that lie in `part` of it, or next to that.
[[nodiscard]] std::vector<LocalScale> scales_round(const Rect& part, Shape map,
                                                   const std::vector<LocalScale>& scales);

// Such as "areas by up to 1.5% and lengths by up to 12.0%". It names those of over `least`.
[[nodiscard]] std::string amounts_of(const Distortion& distortion, double least);

// A map's warning about its distortion begins with the first, and its advice with the second.
inline constexpr std::string_view warning_about_distortion = "The map's projection (";
inline constexpr std::string_view advice_about_distortion = "for true sizes, ";

// So begins the warning of a map that has no sizes only because nothing declares its unit.
inline constexpr std::string_view warning_about_unit =
    "The map has no CRS, and its coordinates could be degrees";

}  // namespace patchcensus
