// Polygons as they are stored and sent, in cell coordinates.
//
// Neighbouring districts have the very same vertices along their border. So a vertex that has come
// before is written as a reference, which is usually one byte in place of sixteen. That nearly
// halves a set of districts, and loses nothing.
#pragma once

#include <functional>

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
  // A vertex may be stored in one byte. So before each ring, `may_hold` is asked about the memory
  // that it takes. If it says no, `in` fails.
  explicit PolygonReader(std::function<bool(uint64_t bytes)> may_hold = nullptr)
      : may_hold_(std::move(may_hold)) {}

  // Each ring must be closed, and have that many vertices.
  [[nodiscard]] Polygon read(Reader& in, size_t least_vertices);

 private:
  Vertex read_vertex(Reader& in);

  std::function<bool(uint64_t bytes)> may_hold_;
  std::vector<Vertex> known_;
  int64_t last_repeat_ = -1;
};

}  // namespace patchcensus
