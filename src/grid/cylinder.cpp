#include "grid/cylinder.h"

#include <algorithm>
#include <array>

#include "grid/trigonometry.h"

namespace patchcensus {
namespace {

// All angles here are in radians, and none is negative.
constexpr double quarter_turn = std::numbers::pi / 2;

double arctangent_of(double x) {
  return x > 1 ? quarter_turn - arctangent_of(1 / x) : arcsine_of(x / std::sqrt(1 + x * x));
}

// e to the x, less one.
double growth_of(double x) {
  if (x > 0.125) {
    const double half = growth_of(x / 2);
    return half * (half + 2);
  }
  double sum = 1;
  for (int n = 12; n > 1; --n) sum = 1 + x * (1.0 / n) * sum;
  return x * sum;
}

double inverse_mercator(double y) {
  const double growth = growth_of(y);
  return 2 * arctangent_of(growth / (growth + 2));
}

// Adds the sines of 2, 4, 6 and 8 times the angle, with these weights.
double with_sines(double angle, const std::array<double, 4>& weights) {
  const double sine = sine_of(angle / radians_per_degree);
  const double twice_cosine = 2 - 4 * sine * sine;
  double before = 0;
  double term = 2 * sine * sine_of(90 - angle / radians_per_degree);
  for (const double weight : weights) {
    angle += weight * term;
    const double next = twice_cosine * term - before;
    before = term;
    term = next;
  }
  return angle;
}

double from_conformal(double angle, double e2) {
  const double e4 = e2 * e2;
  const double e6 = e4 * e2;
  const double e8 = e4 * e4;
  return with_sines(angle, {e2 / 2 + e4 * 5 / 24 + e6 / 12 + e8 * 13 / 360,
                            e4 * 7 / 48 + e6 * 29 / 240 + e8 * 811 / 11520,
                            e6 * 7 / 120 + e8 * 81 / 1120, e8 * 4279 / 161280});
}

double inverse_equal_area(double y, double e2) {
  const double e4 = e2 * e2;
  const double e6 = e4 * e2;
  const double y_of_pole = 1 - e2 / 3 - e4 / 15 - e6 / 35 - e4 * e4 / 63;
  return with_sines(arcsine_of(y / y_of_pole),
                    {e2 / 3 + e4 * 31 / 180 + e6 * 517 / 5040, e4 * 23 / 360 + e6 * 251 / 3780,
                     e6 * 761 / 45360, 0});
}

// By Newton's method. The terms weigh the odd powers of the latitude, from the ninth down.
double inverse_polynomial(double y, const std::array<double, 5>& terms) {
  double angle = std::min(y, quarter_turn);
  for (int round = 0; round < 8; ++round) {
    double value = 0;
    double slope = 0;
    for (int power = 9; const double term : terms) {
      value = value * angle * angle + term;
      slope = slope * angle * angle + term * power;
      power -= 2;
    }
    angle = std::min(angle - (value * angle - y) / slope, quarter_turn);
  }
  return angle;
}

double latitude_at(RowSpacing spacing, double y, double e2) {
  switch (spacing) {
    case RowSpacing::even:
      break;
    case RowSpacing::mercator:
      return from_conformal(inverse_mercator(y), e2);
    case RowSpacing::spherical_mercator:
      return inverse_mercator(y);
    case RowSpacing::equal_area:
      return inverse_equal_area(y, e2);
    case RowSpacing::spherical_equal_area:
      return arcsine_of(y);
    case RowSpacing::miller:
      return 1.25 * inverse_mercator(0.8 * y);
    case RowSpacing::compact_miller:
      return inverse_polynomial(y, {0, 0, -0.03054, 0.1604, 0.9902});
    case RowSpacing::patterson:
      return inverse_polynomial(y, {0.02406, -0.14499, 0.23185, 0, 1.0148});
    case RowSpacing::gall:
      return 2 * arctangent_of(y / (1 + std::numbers::sqrt2 / 2));
    case RowSpacing::central:
      return arctangent_of(y);
  }
  return y;
}

}  // namespace

double latitude_on_cylinder(RowSpacing spacing, double y_deg, double flattening) {
  if (spacing == RowSpacing::even) return std::clamp(y_deg, -90.0, 90.0);
  constexpr double farthest = 100;
  const double y = std::min(farthest, std::abs(y_deg) * radians_per_degree);
  const double latitude = latitude_at(spacing, y, flattening * (2 - flattening));
  return std::copysign(std::min(latitude / radians_per_degree, 90.0), y_deg);
}

}  // namespace patchcensus
