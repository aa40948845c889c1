// Polygons as they are stored and sent, in cell coordinates.
//
// Neighbouring districts have the very same vertices along their border. So a vertex that has come
// before is written as a reference, which is usually one byte in place of sixteen. That nearly
// halves a set of districts, and loses nothing.
#pragma once

#include "base/bytes.h"
#include "regions/layer.h"

namespace patchcensus {

// Further out, a double no longer places a crossing to a small part of a cell.
[[nodiscard]] bool is_in_reach(Vertex v);

// For all the polygons of one object, in order.
class PolygonWriter {
 public:
  // More `vertices` than expected only make it find fewer repeats.
  explicit PolygonWriter(size_t vertices);

  void write(Writer& out, const Polygon& polygon);

 private:
  [[nodiscard]] int64_t step_to(Vertex v);

  std::vector<Vertex> known_;      // Those that were written in full.
  std::vector<uint32_t> by_hash_;  // Places in `known_`. The newest vertex wins a slot.
  int64_t last_repeat_ = -1;
};

class PolygonReader {
 public:
  // Each ring must be closed, and have that many vertices.
  [[nodiscard]] Polygon read(Reader& in, size_t least_vertices);

 private:
  Vertex read_vertex(Reader& in);

  std::vector<Vertex> known_;
  int64_t last_repeat_ = -1;
};

}  // namespace patchcensus
