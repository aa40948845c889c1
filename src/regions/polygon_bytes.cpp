#include "regions/polygon_bytes.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <utility>

namespace patchcensus {
namespace {

// Each vertex begins with a step. This one says that its coordinates follow. Any other leads from
// the last repeated vertex to the one that it repeats.
constexpr int64_t new_vertex = 0;

// Compared by their bits, since -0 must not pass for 0.
std::array<uint64_t, 2> bits_of(Vertex v) {
  return std::bit_cast<std::array<uint64_t, 2>>(v);
}

}  // namespace

bool is_in_reach(Vertex v) {
  constexpr double farthest_cells = 1e12;
  return std::abs(v.x) <= farthest_cells && std::abs(v.y) <= farthest_cells;
}

PolygonWriter::PolygonWriter(size_t vertices) : by_hash_(std::bit_ceil(vertices / 2)) {
  known_.reserve(vertices);
}

void PolygonWriter::write(Writer& out, const Polygon& polygon) {
  out.number(polygon.size());
  for (const Ring& ring : polygon) {
    out.number(ring.size());
    for (const Vertex v : ring) {
      const int64_t step = step_to(v);
      out.signed_number(step);
      if (step == new_vertex) out.fixed(v);
    }
  }
}

int64_t PolygonWriter::step_to(Vertex v) {
  const auto bits = bits_of(v);
  const auto is_at = [&](int64_t place) {
    return place >= 0 && place < std::ssize(known_) && place != last_repeat_ &&
           bits_of(known_[place]) == bits;
  };
  // A neighbour runs along the shared border the other way, so most repeats need no search.
  int64_t place = last_repeat_ - 1;
  if (!is_at(place)) {
    constexpr uint64_t mixer = 0x9e3779b97f4a7c15;
    const uint64_t hash = (std::rotl(bits[0] * mixer, 32) ^ bits[1]) * mixer >> 32;
    uint32_t& slot = by_hash_[hash & (by_hash_.size() - 1)];
    place = slot;
    if (!is_at(place)) {
      slot = static_cast<uint32_t>(known_.size());
      known_.push_back(v);
      return new_vertex;
    }
  }
  return place - std::exchange(last_repeat_, place);
}

Polygon PolygonReader::read(Reader& in, size_t least_vertices) {
  Polygon polygon;
  for (size_t rings = in.count(); rings > 0 && in.ok(); --rings) {
    const size_t vertices = in.count();
    if (!in.require(vertices >= least_vertices)) break;
    if (may_hold_ && !in.require(may_hold_(memory_bytes_of_ring(vertices)))) break;
    Ring& ring = polygon.emplace_back(vertices);
    for (Vertex& v : ring) v = read_vertex(in);
    in.require(ring.front() == ring.back() && std::ranges::all_of(ring, is_in_reach));
  }
  return polygon;
}

Vertex PolygonReader::read_vertex(Reader& in) {
  const int64_t step = in.signed_number();
  if (!in.ok()) return {};
  if (step == new_vertex) return known_.emplace_back(in.fixed<Vertex>());
  if (!in.require(step >= -last_repeat_ && step < std::ssize(known_) - last_repeat_)) return {};
  last_repeat_ += step;
  return known_[last_repeat_];
}

}  // namespace patchcensus
