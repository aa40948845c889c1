#include "outlines/plain_outline.h"

namespace patchcensus {
namespace {

// Each is a left turn from the one before. A step off the map gives a place that no cell has.
enum Heading { down, east, up, west };
constexpr std::array<Place, 4> steps{place_of(0, 1), 1, -place_of(0, 1), -Place{1}};

// Where a face starts, and which way it runs.
using Faces = std::set<std::pair<Place, int>>;

std::set<Place> take_first_piece(std::set<Place>& cells) {
  std::set<Place> piece;
  for (std::vector<Place> next{*cells.begin()}; !next.empty();) {
    const Place cell = next.back();
    next.pop_back();
    if (cells.erase(cell) == 0) continue;
    piece.insert(cell);
    for (const Place step : steps) next.push_back(cell + step);
  }
  return piece;
}

// They have the piece on their left.
Faces faces_of(const std::set<Place>& piece) {
  Faces faces;
  for (const Place cell : piece) {
    Place corner = cell;
    for (const int heading : {down, east, up, west}) {
      const Place to_the_right = steps[(heading + 3) % 4];
      if (!piece.contains(cell + to_the_right)) faces.emplace(corner, heading);
      corner += steps[heading];
    }
  }
  return faces;
}

// It turns right wherever it can, and so goes round just one of the gaps that meet at a corner.
CornerRing take_first_ring(Faces& faces) {
  auto [at, heading] = *faces.begin();
  CornerRing ring{at};
  while (true) {
    faces.erase({at, heading});
    at += steps[heading];
    if (at == ring.front()) return ring;
    const int right = (heading + 3) % 4;
    if (faces.contains({at, heading})) continue;
    heading = faces.contains({at, right}) ? right : (heading + 1) % 4;
    ring.push_back(at);
  }
}

}  // namespace

Outline outline_plainly(std::set<Place> cells) {
  Outline outline;
  while (!cells.empty()) {
    Faces faces = faces_of(take_first_piece(cells));
    std::vector<CornerRing>& rings = outline.emplace_back();
    while (!faces.empty()) rings.push_back(take_first_ring(faces));
  }
  return outline;
}

}  // namespace patchcensus
