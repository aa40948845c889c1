#include "synth/continent.h"

#include <algorithm>

#include "synth/land.h"
#include "synth/routes.h"

namespace patchcensus::synth {
namespace {

// Zones get their land at this level, which has one point for 256 cells, so each kind is cheap.
constexpr int joining_level = 4;

bool is_sea(Zone zone) {
  return zone == sea_zone;
}

class Continent final : public Painter {
 public:
  Continent(Geography geography, Shape shape, Dice dice, int draft)
      : geography_(std::move(geography)),
        zones_{.top_level = geography_.level(),
               .fill_top = [this](Plane& top) { geography_.fill(top); },
               .texture_of = outline_texture,
               .dice = dice[1]},
        points_{.top_level = std::min(joining_level, geography_.level()),
                .fill_top = [this](Plane& top) { fill_zones_with_land(top); },
                .texture_of = land_texture,
                .dice = dice[2],
                .draft = draft},
        routes_(plan_routes(shape, dice[3])) {}

  void paint(Cells& cells) const override {
    if (uniform_code(cells.rect())) {
      std::fill_n(cells.data(), cells.rect().cell_count(), code_of(Cover::ocean));
      return;
    }
    points_.fill(0, cells);
    points_to_codes(cells);
    for (const Route& route : routes_) draw_route(route, cells);
  }

  // Nothing arises in the sea. So where all of a rectangle's ancestors are sea, it is too.
  [[nodiscard]] std::optional<Code> uniform_code(const Rect& rect) const override {
    constexpr uint64_t few_points = 1024;
    Rect ancestors = rect;
    int level = 0;
    while (level < points_.top_level ||
           (level < zones_.top_level && ancestors.cell_count() > few_points)) {
      ancestors = parents_of(ancestors);
      ++level;
    }
    Plane zones;
    zones.reset(ancestors);
    zones_.fill(level, zones);
    if (!std::all_of(zones.data(), zones.data() + ancestors.cell_count(), is_sea)) return {};
    return code_of(Cover::ocean);
  }

 private:
  void fill_zones_with_land(Plane& plane) const {
    const uint64_t count = plane.rect().cell_count();
    Plane zones;
    Plane points;
    zones.reset(plane.rect());
    points.reset(plane.rect());
    zones_.fill(points_.top_level, zones);
    std::fill_n(plane.data(), count, open_sea);
    for (Zone zone = 0; zone < land_count; ++zone) {
      if (std::count(zones.data(), zones.data() + count, zone) == 0) continue;
      land_pyramid(static_cast<Land>(zone), points_.dice).fill(points_.top_level, points);
      for (uint64_t i = 0; i < count; ++i) {
        if (zones.data()[i] == zone) plane.data()[i] = points.data()[i];
      }
    }
  }

  Geography geography_;
  Pyramid zones_;
  Pyramid points_;
  std::vector<Route> routes_;
};

}  // namespace

std::unique_ptr<Painter> make_continent(Shape shape, Dice dice) {
  return make_continents(Geography(shape, dice[0]), shape, dice);
}

std::unique_ptr<Painter> make_continents(Geography geography, Shape shape, Dice dice, int draft) {
  return std::make_unique<Continent>(std::move(geography), shape, dice, draft);
}

}  // namespace patchcensus::synth
