#include "grid/geodesic.h"

#include <algorithm>
#include <utility>

#include "grid/trigonometry.h"

namespace patchcensus {
namespace {

// A geodesic is a great circle on a sphere where each point has its reduced latitude. Only the
// difference in longitude is another one there, and must be searched for.
struct ReducedLatitude {
  double sine = 0;
  double cosine = 0;
};

// Vincenty's sigma is the arc, alpha its azimuth at the equator, and sigma_m the arc from the
// equator to its middle.
struct GreatCircleArc {
  double sigma = 0;
  double sin_sigma = 0;
  double cos_sigma = 0;
  double sin_alpha = 0;
  double cos2_alpha = 0;
  double cos_2_sigma_m = 0;
};

// The longitudes are `short_deg` short of being opposite, which keeps its precision where it
// counts.
GreatCircleArc arc_between(ReducedLatitude a, ReducedLatitude b, double short_deg) {
  const double sin_lon = sine_of(std::min(short_deg, 180 - short_deg));
  const double cos_lon = sine_of(short_deg - 90);
  const double east = b.cosine * sin_lon;
  const double north = a.cosine * b.sine - a.sine * b.cosine * cos_lon;
  GreatCircleArc arc;
  // Exactly opposite points have an arc of every azimuth. Some micrometres give them just one.
  arc.sin_sigma = std::sqrt(east * east + north * north + 1e-24);
  arc.cos_sigma = a.sine * b.sine + a.cosine * b.cosine * cos_lon;
  const double acute = arc.sin_sigma < 0.7
                           ? arcsine_of(arc.sin_sigma)
                           : std::numbers::pi / 2 - arcsine_of(std::abs(arc.cos_sigma));
  arc.sigma = arc.cos_sigma < 0 ? std::numbers::pi - acute : acute;
  arc.sin_alpha = a.cosine * east / arc.sin_sigma;
  arc.cos2_alpha = 1 - arc.sin_alpha * arc.sin_alpha;
  if (arc.cos2_alpha > 0) {
    arc.cos_2_sigma_m = std::clamp(arc.cos_sigma - 2 * a.sine * b.sine / arc.cos2_alpha, -1.0, 1.0);
  }
  return arc;
}

// By how much more the longitudes differ on the sphere than on the ellipsoid.
double extra_longitude_deg(const GreatCircleArc& arc, double f) {
  const double c = f / 16 * arc.cos2_alpha * (4 + f * (4 - 3 * arc.cos2_alpha));
  const double m = arc.cos_2_sigma_m;
  return (1 - c) * f * arc.sin_alpha *
         (arc.sigma + c * arc.sin_sigma * (m + c * arc.cos_sigma * (2 * m * m - 1))) /
         radians_per_degree;
}

double length_in_polar_radii(const GreatCircleArc& arc, double f) {
  const double u2 = arc.cos2_alpha * f * (2 - f) / ((1 - f) * (1 - f));
  const double a = 1 + u2 / 16384 * (4096 + u2 * (-768 + u2 * (320 - 175 * u2)));
  const double b = u2 / 1024 * (256 + u2 * (-128 + u2 * (74 - 47 * u2)));
  const double m = arc.cos_2_sigma_m;
  const double last = b / 6 * m * (4 * arc.sin_sigma * arc.sin_sigma - 3) * (4 * m * m - 3);
  return a *
         (arc.sigma - b * arc.sin_sigma * (m + b / 4 * (arc.cos_sigma * (2 * m * m - 1) - last)));
}

}  // namespace

double geodesic_m(const LonLatGrid& grid, Parallel from, Parallel to, double longitude_deg) {
  constexpr int plain_steps = 10;  // Each gains over two digits, unless the points are opposite.
  constexpr int most_steps = 120;
  const double polar_radius_m = grid.radius_m * (1 - grid.flattening);
  // Every mirror image of a pair is turned into the same one, so that they tie exactly.
  const auto order = [](Parallel at) { return std::pair{at.radius_m, std::abs(at.height_m)}; };
  if (order(from) > order(to)) std::swap(from, to);
  const double up = from.height_m < 0 ? -1 : 1;
  const ReducedLatitude a{up * from.height_m / polar_radius_m, from.radius_m / grid.radius_m};
  const ReducedLatitude b{up * to.height_m / polar_radius_m, to.radius_m / grid.radius_m};

  double low = 0;
  double high = 180 - longitude_deg;
  double short_deg = high;
  for (int step = 0;; ++step) {
    const GreatCircleArc arc = arc_between(a, b, short_deg);
    const double next = 180 - longitude_deg - extra_longitude_deg(arc, grid.flattening);
    if (std::abs(next - short_deg) < 1e-13 || step == most_steps) {
      return polar_radius_m * length_in_polar_radii(arc, grid.flattening);
    }
    (next < short_deg ? high : low) = short_deg;
    short_deg = step < plain_steps && low < next && next < high ? next : (low + high) / 2;
  }
}

}  // namespace patchcensus
