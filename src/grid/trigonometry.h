// Sines and arcsines from the four basic operations and square roots, which every processor rounds
// alike. The C library's differ in the last bit from one processor to the next.
#pragma once

#include <cmath>
#include <numbers>

namespace patchcensus {

inline constexpr double radians_per_degree = std::numbers::pi / 180;

// By its series. Requires: the angle is within a quarter turn of zero.
[[nodiscard]] inline double sine_of(double degrees) {
  const double x = degrees * radians_per_degree;
  double sum = 1;
  for (int n = 22; n > 0; n -= 2) sum = 1 - x * x * (1.0 / (n * (n + 1))) * sum;
  return x * sum;
}

// As the sine of the way to the nearer pole, which keeps its precision there.
[[nodiscard]] inline double cosine_of(double latitude_deg) {
  return sine_of(90 - std::abs(latitude_deg));
}

// In radians, and a quarter turn from 1 on. It halves the angle until a short series will do.
// Requires: x is not negative.
[[nodiscard]] inline double arcsine_of(double x) {
  if (x >= 1) return std::numbers::pi / 2;
  if (x > 0.01) return 2 * arcsine_of(x / std::sqrt(2 + 2 * std::sqrt(1 - x * x)));
  const double xx = x * x;
  return x + x * xx * (1.0 / 6 + xx * (3.0 / 40 + xx * (15.0 / 336)));
}

}  // namespace patchcensus
