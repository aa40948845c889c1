#include "grid/projection_period.h"

#include <algorithm>
#include <array>
#include <charconv>
#include <cmath>
#include <numbers>
#include <span>
#include <vector>

#include "grid/trigonometry.h"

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

// On a globe whose equator has a radius of one.
struct CylinderScales {
  RowSpacing spacing;
  double x = 1;
  double y = 1;
};

// `e2` is the square of the ellipsoid's eccentricity. PROJ takes it for zero in most projections.
std::optional<CylinderScales> scales_of_cylinder(Elements method, double e2) {
  using enum RowSpacing;
  const auto is = [&](std::string_view name) { return method[0].name.starts_with(name); };
  const double parallel = amount_of(from(method, "PARAMETER", "Latitude of 1st standard"), 0);
  const double cosine = cosine_of(parallel / radians_per_degree);
  const double scale = is("Mercator (variant A)")
                           ? amount_of(from(method, "PARAMETER", "Scale factor"), 1)
                           : cosine / std::sqrt(1 - e2 * (1 - cosine * cosine));
  if (is("Mercator (variant A)") || is("Mercator (variant B)")) {
    return {{e2 > 0 ? mercator : spherical_mercator, scale, scale}};
  }
  if (is("Lambert Cylindrical Equal Area")) {
    return {{e2 > 0 ? equal_area : spherical_equal_area, scale, 1 / scale}};
  }
  if (is("Equidistant Cylindrical")) return {{even, cosine}};
  if (is("Gall Stereographic")) return {{gall, 1 / std::numbers::sqrt2}};
  if (is("Popular Visualisation Pseudo Mercator")) return {{spherical_mercator}};
  if (is("Miller Cylindrical") || is("PROJ mill")) return {{miller}};
  if (is("Compact Miller")) return {{compact_miller}};
  if (is("Patterson")) return {{patterson}};
  if (is("PROJ cc")) return {{central}};
  return std::nullopt;
}

// Whether the element comes before the first axes. What follows those belongs to another CRS, such
// as the target of a datum shift.
bool first_crs_has(Elements all, std::string_view keyword) {
  return from(all, keyword).size() > from(all, "CS").size();
}

}  // namespace

std::optional<Cylinder> cylinder_in_wkt(std::string_view wkt) {
  const std::vector<Element> all = elements_of(wkt);
  const Elements method = from(from(all, "PROJCRS"), "METHOD");
  const Elements ellipsoid = from(all, "ELLIPSOID");
  if (method.empty()) return std::nullopt;
  const double inverse_flattening = number_of(ellipsoid, 1);
  const double e2 = inverse_flattening == 0 ? 0 : (2 - 1 / inverse_flattening) / inverse_flattening;
  double radius_m = amount_of(ellipsoid, NAN);

  // PROJ's option R_A puts a sphere of the same area in the ellipsoid's place. We do not follow
  // its other spheres, or one that is scaled. Where WKT has no word for an option, it holds PROJ's
  // own text.
  const Elements remark = from(all, "REMARK", "PROJ CRS string");
  const std::string_view options = remark.empty() ? method[0].name : remark[0].name;
  const auto has = [&](std::string_view word) { return options.find(word) != options.npos; };
  if (has("R_") && (!has("R_A") || has("+k"))) return std::nullopt;
  const bool is_sphere = has("R_A") || options == "Miller Cylindrical" ||
                         options == "Lambert Cylindrical Equal Area (Spherical)";
  if (is_sphere) radius_m *= 1 - e2 * (1.0 / 6 + e2 * (17.0 / 360 + e2 * 67 / 3024));
  const auto scales = scales_of_cylinder(method, is_sphere ? 0 : e2);
  if (!scales) return std::nullopt;
  const double unit_m = number_of(from(from(method, "CS"), "LENGTHUNIT"));
  const double period = 2 * std::numbers::pi * radius_m * scales->x / unit_m;
  if (!std::isfinite(period) || period <= 0) return std::nullopt;
  double equator_m = amount_of(from(method, "PARAMETER", "False northing"), 0);
  if (scales->spacing == RowSpacing::even) {
    equator_m -= radius_m * amount_of(from(method, "PARAMETER", "Latitude of natural origin"), 0);
  }
  return Cylinder{scales->spacing, period, equator_m / unit_m,
                  radius_m * scales->y * radians_per_degree / unit_m};
}

double period_in_wkt(std::string_view wkt) {
  return cylinder_in_wkt(wkt).value_or(Cylinder()).period;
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

// In WKT 1 or 2.
bool is_wgs84_in_degrees(std::string_view wkt) {
  if (!wkt.starts_with("GEOGCRS[") && !wkt.starts_with("GEOGCS[")) return false;
  for (const char* twist :
       {"CONVERSION[", "TOWGS84[", "EXTENSION[", "REMARK[", "south", "west", "SOUTH", "WEST"}) {
    if (wkt.find(twist) != wkt.npos) return false;
  }
  constexpr std::array names{"WGS_1984", "World Geodetic System 1984",
                             "World Geodetic System 1984 ensemble"};
  const std::vector<Element> all = elements_of(wkt);
  const auto all_are = [&](std::string_view keyword, std::string_view synonym, auto is_right) {
    const auto is_meant = [&](const Element& e) {
      return e.keyword == keyword || e.keyword == synonym;
    };
    return std::ranges::any_of(all, is_meant) && std::ranges::all_of(all, [&](const Element& e) {
             return !is_meant(e) || is_right(Elements(&e, 1));
           });
  };
  return all_are("DATUM", "ENSEMBLE",
                 [&](Elements e) { return std::ranges::count(names, e[0].name) > 0; }) &&
         all_are("ELLIPSOID", "SPHEROID",
                 [](Elements e) {
                   return number_of(e) == 6378137 && number_of(e, 1) == 298.257223563;
                 }) &&
         all_are("PRIMEM", "PRIMEMERIDIAN", [](Elements e) { return number_of(e) == 0; }) &&
         all_are("ANGLEUNIT", "UNIT", [](Elements e) {
           return std::abs(number_of(e) / radians_per_degree - 1) < 1e-12;
         });
}

}  // namespace patchcensus
