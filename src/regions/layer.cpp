#include "regions/layer.h"

#include <fmt/ranges.h>
#include <algorithm>
#include <cmath>

namespace patchcensus {
namespace {

// A table has one row on each line, so a name may not break one.
Result<> check_region_name(const std::string& name) {
  const auto is_control = [](unsigned char letter) { return letter < ' '; };
  if (name.size() <= max_region_name_bytes && std::ranges::none_of(name, is_control)) return {};
  return fail(Problem::bad_input,
              "A region's name must be one line of up to {} bytes; choose another --region-field.",
              max_region_name_bytes);
}

}  // namespace

size_t count_vertices(const Polygon& polygon) {
  size_t count = 0;
  for (const Ring& ring : polygon) count += ring.size();
  return count;
}

size_t count_vertices(const std::vector<Region>& regions) {
  size_t count = 0;
  for (const Region& region : regions) {
    for (const Polygon& polygon : region.polygons) count += count_vertices(polygon);
  }
  return count;
}

uint64_t memory_bytes_of_ring(size_t vertices) {
  constexpr uint64_t bytes_per_ring = 100;
  return bytes_per_ring + vertices * sizeof(Vertex);
}

uint64_t memory_bytes_of(const Polygon& polygon) {
  uint64_t bytes = 0;
  for (const Ring& ring : polygon) bytes += memory_bytes_of_ring(ring.size());
  return bytes;
}

uint64_t memory_bytes_of(const std::vector<Region>& regions) {
  uint64_t bytes = 0;
  for (const Region& region : regions) {
    for (const Polygon& polygon : region.polygons) bytes += memory_bytes_of(polygon);
    if (region.disc) bytes += sizeof(Region) + region.name.size();
  }
  return bytes;
}

void transform_ring(const Geotransform& transform, Ring& ring) {
  for (Vertex& vertex : ring) {
    const auto [x, y] = transformed(transform, vertex.x, vertex.y);
    vertex = {x, y};
  }
}

void transform_regions(const Geotransform& transform, std::vector<Region>& regions) {
  for (Region& region : regions) {
    for (Polygon& polygon : region.polygons) {
      for (Ring& ring : polygon) transform_ring(transform, ring);
    }
  }
}

Result<> check_ring(const std::string& name, const Ring& ring) {
  const auto is_finite = [](Vertex v) { return std::isfinite(v.x) && std::isfinite(v.y); };
  if (!std::ranges::all_of(ring, is_finite)) return invalid_polygon(name, "a vertex is no number");
  if (ring.size() < 4) return invalid_polygon(name, "a ring has fewer than four vertices");
  if (ring.front() != ring.back()) return invalid_polygon(name, "a ring is not closed");
  return {};
}

void mark_as_flawed(Region& region, std::string flaw) {
  if (region.flaw.empty()) region = {.name = std::move(region.name), .flaw = std::move(flaw)};
}

std::vector<SkippedRegion> take_flawed(std::vector<Region>& regions) {
  std::vector<SkippedRegion> flawed;
  for (const Region& region : regions) {
    if (!region.flaw.empty()) flawed.push_back({region.name, region.flaw});
  }
  std::erase_if(regions, [](const Region& region) { return !region.flaw.empty(); });
  return flawed;
}

tl::unexpected<Error> refusal_of(const std::vector<SkippedRegion>& flawed) {
  if (flawed.size() == 1) return fail(Error{Problem::bad_input, flawed.front().flaw});
  constexpr size_t most_bytes_of_names = 2'000;
  std::string names;
  size_t named = 1;
  for (; named < flawed.size() && names.size() < most_bytes_of_names; ++named) {
    names += fmt::format(", '{}'", flawed[named].name);
  }
  if (named < flawed.size()) names += fmt::format(" and {} more", flawed.size() - named);
  std::string_view first = flawed.front().flaw;
  if (first.ends_with('.')) first.remove_suffix(1);
  return fail(Problem::bad_input,
              "{} (in all, {} regions are not valid, and --invalid skip leaves them out: '{}'{}).",
              first, flawed.size(), flawed.front().name, names);
}

Result<> RegionGatherer::add_flawed(const std::string& name, const Error& flaw) {
  if (flawed_ == Flawed::refused) return fail(flaw);
  TRY(add(name, std::vector<Polygon>()));
  mark_as_flawed(regions_[index_of_.at(name)], flaw.message);
  return {};
}

Result<> RegionGatherer::add(const std::string& name, std::vector<Polygon> polygons) {
  TRY(check_region_name(name));
  const auto [entry, is_new] = index_of_.try_emplace(name, regions_.size());
  if (is_new) regions_.push_back({name});
  regions_[entry->second].is_merged = !is_new;
  if (regions_.size() > max_regions_in_a_set) {
    return fail(Problem::bad_input, "A file may have {} regions at most; split it into several.",
                max_regions_in_a_set);
  }
  if (!regions_[entry->second].flaw.empty()) return {};
  for (const Polygon& polygon : polygons) {
    for (const Ring& ring : polygon) {
      Result<> checked = check_ring(name, ring);
      if (checked) continue;
      if (flawed_ == Flawed::refused) return checked;
      mark_as_flawed(regions_[entry->second], checked.error().message);
      return {};
    }
  }
  std::erase(polygons, Polygon());
  std::vector<Polygon>& gathered = regions_[entry->second].polygons;
  if (is_new) {
    gathered = std::move(polygons);  // One feature may have millions.
  } else {
    std::ranges::move(polygons, std::back_inserter(gathered));
  }
  return {};
}

Result<> RegionGatherer::add(const std::string& name, Vertex point) {
  if (!std::isfinite(point.x) || !std::isfinite(point.y))
    return add_flawed(name, not_a_point(name).value());
  if (index_of_.contains(name)) {
    return fail(Problem::bad_input,
                "Several points are named '{}'; choose a --region-field whose values are unique.",
                name);
  }
  TRY(add(name, std::vector<Polygon>()));
  regions_.back().disc = Disc{point};
  return {};
}

Result<std::vector<Region>> RegionGatherer::finish() {
  if (!regions_.empty()) return std::move(regions_);
  return fail(Problem::bad_input, "The regions hold no features; give at least one polygon.");
}

Result<> check_region_count(size_t regions) {
  if (regions <= max_regions) return {};
  return fail(Problem::bad_input,
              "A job may have {} regions at most; for more, write a --region-table from a file or "
              "a stored set.",
              max_regions);
}

tl::unexpected<Error> invalid_polygon(const std::string& name, std::string_view flaw) {
  return fail(
      Problem::bad_input,
      "The region '{}' has an invalid polygon ({}); correct its coordinates, or leave it out.",
      name, flaw);
}

// Only this kind of flaw is repaired by GEOS.
tl::unexpected<Error> tangled_polygon(const std::string& name, std::string_view flaw) {
  return fail(Problem::bad_input,
              "The region '{}' has an invalid polygon ({}); repair the file with: ogr2ogr "
              "-makevalid repaired.gpkg INPUT",
              name, flaw);
}

tl::unexpected<Error> not_a_polygon(const std::string& name, std::string_view type) {
  return fail(Problem::bad_input,
              "The region '{}' has a {} where a polygon is needed; {} or leave it out.", name, type,
              type == "Point" ? "buffer it with --radii," : "buffer it");
}

tl::unexpected<Error> not_a_point(const std::string& name) {
  return fail(Problem::bad_input, "With --radii each feature must be one point, and '{}' is not.",
              name);
}

tl::unexpected<Error> unnamed_feature(size_t number, const std::string& field,
                                      const std::vector<std::string>& fields) {
  return fail(Problem::bad_input,
              "Feature {} of the regions has no value for '{}'; give it one, or choose a "
              "--region-field among: {}.",
              number, field, fmt::join(fields, ", "));
}

}  // namespace patchcensus
