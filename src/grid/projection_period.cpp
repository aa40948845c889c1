#include "grid/projection_period.h"

#include <algorithm>
#include <array>
#include <charconv>
#include <cmath>
#include <numbers>
#include <span>
#include <vector>

namespace patchcensus {
namespace {

// KEYWORD["name", numbers...], without the elements inside it, which follow it in the list.
struct Element {
  std::string_view keyword;
  std::string_view name;
  std::vector<double> numbers;
};

using Elements = std::span<const Element>;

std::vector<Element> elements_of(std::string_view wkt) {
  std::vector<Element> elements(1);
  for (size_t at = 0; at < wkt.size();) {
    const bool is_text = wkt[at] == '"';
    const size_t end = is_text ? wkt.find('"', ++at) : wkt.find_first_of("[],\" \n", at);
    if (end == std::string_view::npos) break;
    const std::string_view word = wkt.substr(at, end - at);
    double number = 0;
    if (is_text) {
      if (elements.back().name.empty()) elements.back().name = word;
    } else if (wkt[end] == '[') {
      elements.push_back({.keyword = word});
    } else if (std::from_chars(word.data(), word.data() + word.size(), number).ec == std::errc{}) {
      elements.back().numbers.push_back(number);
    }
    at = !is_text && wkt[end] == '"' ? end : end + 1;
  }
  return elements;
}

// The first such element, and all after it.
Elements from(Elements all, std::string_view keyword, std::string_view name = "") {
  return {std::ranges::find_if(all,
                               [&](const Element& each) {
                                 return each.keyword == keyword && each.name.starts_with(name);
                               }),
          all.end()};
}

double number_of(Elements found, size_t index = 0) {
  return found.empty() || index >= found[0].numbers.size() ? NAN : found[0].numbers[index];
}

// In metres or radians. Its unit follows it.
double amount_of(Elements found, double if_absent) {
  return found.empty() ? if_absent : number_of(found) * number_of(found.subspan(1));
}

// The radius of the cylinder, as a share of that of the equator. Zero if there is no cylinder.
// `e2` is the square of the ellipsoid's eccentricity. PROJ takes it for zero in most projections.
double scale_of_cylinder(Elements method, double e2) {
  const auto is = [&](std::string_view name) { return method[0].name.starts_with(name); };
  const double parallel = amount_of(from(method, "PARAMETER", "Latitude of 1st standard"), 0);
  if (is("Mercator (variant A)")) return amount_of(from(method, "PARAMETER", "Scale factor"), 1);
  if (is("Mercator (variant B)") || is("Lambert Cylindrical Equal Area")) {
    return std::cos(parallel) / std::sqrt(1 - e2 * std::pow(std::sin(parallel), 2));
  }
  if (is("Equidistant Cylindrical")) return std::cos(parallel);
  if (is("Gall Stereographic")) return 1 / std::numbers::sqrt2;
  constexpr std::array at_the_equator{"Popular Visualisation Pseudo Mercator",
                                      "Miller Cylindrical",
                                      "Compact Miller",
                                      "Patterson",
                                      "PROJ mill",
                                      "PROJ cc"};
  return std::ranges::any_of(at_the_equator, is) ? 1 : 0;
}

// Whether the element comes before the first axes. What follows those belongs to another CRS, such
// as the target of a datum shift.
bool first_crs_has(Elements all, std::string_view keyword) {
  return from(all, keyword).size() > from(all, "CS").size();
}

}  // namespace

double period_in_wkt(std::string_view wkt) {
  const std::vector<Element> all = elements_of(wkt);
  const Elements method = from(from(all, "PROJCRS"), "METHOD");
  const Elements ellipsoid = from(all, "ELLIPSOID");
  if (method.empty()) return 0;
  const double inverse_flattening = number_of(ellipsoid, 1);
  const double e2 = inverse_flattening == 0 ? 0 : (2 - 1 / inverse_flattening) / inverse_flattening;
  double radius_m = amount_of(ellipsoid, NAN);

  // PROJ's option R_A puts a sphere of the same area in the ellipsoid's place. We do not follow
  // its other spheres, or one that is scaled. Where WKT has no word for an option, it holds PROJ's
  // own text.
  const Elements remark = from(all, "REMARK", "PROJ CRS string");
  const std::string_view options = remark.empty() ? method[0].name : remark[0].name;
  const auto has = [&](std::string_view word) { return options.find(word) != options.npos; };
  if (has("R_") && (!has("R_A") || has("+k"))) return 0;
  const bool is_sphere = has("R_A") || options == "Miller Cylindrical" ||
                         options == "Lambert Cylindrical Equal Area (Spherical)";
  if (is_sphere) radius_m *= 1 - e2 * (1.0 / 6 + e2 * (17.0 / 360 + e2 * 67 / 3024));
  const double period = 2 * std::numbers::pi * radius_m *
                        scale_of_cylinder(method, is_sphere ? 0 : e2) /
                        number_of(from(from(method, "CS"), "LENGTHUNIT"));
  return std::isfinite(period) && period > 0 ? period : 0;
}

bool may_span_an_unusual_cylinder(std::string_view wkt, double extent) {
  // These only spare common maps the question. A projection that is missing here loses no truth.
  constexpr std::array never_cylindrical{"Transverse Mercator",
                                         "Lambert Azimuthal",
                                         "Albers",
                                         "Lambert Conic",
                                         "Polar Stereographic",
                                         "Mollweide",
                                         "Sinusoidal",
                                         "Robinson",
                                         "Equal Earth",
                                         "Eckert",
                                         "Interrupted Goode"};
  const std::vector<Element> all = elements_of(wkt);
  const Elements method = from(all, "METHOD");
  if (method.empty() || first_crs_has(all, "GEOGCRS") || period_in_wkt(wkt) > 0) return false;
  const auto is = [&](std::string_view name) { return method[0].name.starts_with(name); };
  // That is half a turn of a cylinder that cuts the Earth at 88 degrees of latitude.
  const double least_extent_m = ellipsoid_in_wkt(wkt).radius_m / 10;
  return std::ranges::none_of(never_cylindrical, is) &&
         extent * number_of(from(from(method, "CS"), "LENGTHUNIT")) > least_extent_m;
}

Ellipsoid ellipsoid_in_wkt(std::string_view wkt) {
  const std::vector<Element> all = elements_of(wkt);
  const Elements ellipsoid = from(all, "ELLIPSOID");
  const double inverse_flattening = number_of(ellipsoid, 1);
  return {amount_of(ellipsoid, NAN), inverse_flattening == 0 ? 0 : 1 / inverse_flattening};
}

double angular_period_in_wkt(std::string_view wkt) {
  const std::vector<Element> all = elements_of(wkt);
  if (!first_crs_has(all, "GEOGCRS")) return 0;
  const double period = 2 * std::numbers::pi / number_of(from(from(all, "CS"), "ANGLEUNIT"));
  if (!std::isfinite(period) || period <= 0) return 0;
  // Files spell out the size of a degree to differing numbers of digits.
  return std::abs(period - std::round(period)) < 1e-6 ? std::round(period) : period;
}

bool is_derived_geographic(std::string_view wkt) {
  const std::vector<Element> all = elements_of(wkt);
  return first_crs_has(all, "GEOGCRS") && first_crs_has(all, "DERIVINGCONVERSION");
}

}  // namespace patchcensus
