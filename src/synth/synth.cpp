#include "synth/synth.h"

#include <algorithm>
#include <array>

#include "base/check.h"
#include "synth/continent.h"
#include "synth/country.h"
#include "synth/cover.h"
#include "synth/hostile.h"
#include "synth/land.h"
#include "synth/planet.h"

namespace patchcensus {
namespace {

using synth::Dice;
using synth::Land;
using synth::Painter;

template <Land Kind>
std::unique_ptr<Painter> make_land(Shape /*shape*/, Dice dice) {
  return synth::make_land(Kind, dice);
}

struct Maker {
  SynthPreset preset;
  std::unique_ptr<Painter> (*make)(Shape, Dice);
  MapInfo (*describe)(Shape) = synth::describe_map;
  std::vector<Rect> (*tiles)(Shape) = nullptr;  // If the preset has tiles of its own.
  uint64_t least_cells_per_byte = 1;            // Once imported.
  std::unique_ptr<Painter> (*make_year)(Shape, Dice,
                                        int) = nullptr;  // For a series, in place of `make`.
};

constexpr std::array<Maker, 10> makers{{
    {{"continent", "land with cities, deserts, rivers and roads, in one ocean that covers 30%"},
     synth::make_continent},
    {{"typical", "countryside throughout, as broken as real land on average"},
     make_land<Land::typical>},
    {{"dense", "city throughout, with 50 times the patches of sparse"}, make_land<Land::dense>},
    {{"sparse", "desert throughout, with few patches"}, make_land<Land::sparse>},
    {{"ocean", "one ocean that touches nearly every tile, with scattered islets"},
     synth::make_ocean},
    {{"checkerboard", "every cell its own patch 4-way, and two patches 8-way"},
     synth::make_checkerboard},
    {{"spiral", "two patches, one cell wide, that wind from the rim to the centre"},
     synth::make_spiral},
    {{"percolation", "noise at the percolation threshold, with tangled patches of every size"},
     synth::make_percolation},
    {{"planet", "2,651 tiles in degrees, like ESA WorldCover, which is 4320000x1728000"},
     synth::make_planet,
     synth::describe_planet,
     synth::planet_tiles,
     16},
    {.preset = {"country", "a series of years in degrees, with cells of 30 m; half of it is land"},
     .make = nullptr,
     .describe = synth::describe_country,
     .make_year = synth::make_country},
}};

// Leaves no-data all round one part of a map.
class OnlyPart final : public Painter {
 public:
  OnlyPart(std::unique_ptr<Painter> whole, Rect part) : whole_(std::move(whole)), part_(part) {}

  void paint(Cells& cells) const override {
    cells.fill(cells.rect(), synth::no_data_byte);
    if (is_gap(cells.rect())) return;
    Cells kept;
    kept.reset(intersect(cells.rect(), part_));
    whole_->paint(kept);
    const Rect rect = kept.rect();
    for (int64_t row = rect.row; row < rect.end_row(); ++row) {
      std::copy_n(kept.at(rect.col, row), rect.cols, cells.at(rect.col, row));
    }
  }

  [[nodiscard]] std::optional<Code> uniform_code(const Rect& rect) const override {
    return is_gap(rect) ? std::optional(no_data) : std::nullopt;
  }

  [[nodiscard]] bool is_gap(const Rect& rect) const override {
    const Rect kept = intersect(rect, part_);
    return kept.empty() || whole_->is_gap(kept);
  }

 private:
  std::unique_ptr<Painter> whole_;
  Rect part_;
};

class SyntheticSource final : public CellSource {
 public:
  SyntheticSource(MapInfo info, std::unique_ptr<Painter> painter)
      : info_(std::move(info)), painter_(std::move(painter)) {}

  [[nodiscard]] const MapInfo& info() const override { return info_; }
  [[nodiscard]] Shape chunk_shape() const override { return {1024, 1024}; }

  [[nodiscard]] Result<> read(const Rect& rect, Cells& cells) const override {
    CHECK(info_.rect().contains(rect), "{} is not inside the map", to_string(rect));
    cells.reset(rect);
    cells.palette = plain_palette();
    cells.palette[synth::no_data_byte] = no_data;
    if (!rect.empty()) painter_->paint(cells);
    return {};
  }

  [[nodiscard]] std::optional<Code> uniform_code(const Rect& rect) const override {
    return rect.empty() ? std::nullopt : painter_->uniform_code(rect);
  }

  [[nodiscard]] bool is_gap(const Rect& rect) const override { return painter_->is_gap(rect); }

 private:
  MapInfo info_;
  std::unique_ptr<Painter> painter_;
};

// Null if there is none.
const Maker* maker_of(const SynthSpec& spec) {
  const auto* maker = std::ranges::find(makers, spec.preset, [](auto& m) { return m.preset.name; });
  return maker == makers.end() ? nullptr : maker;
}

std::string preset_names() {
  std::string names;
  for (const Maker& maker : makers) {
    names += names.empty() ? "" : ", ";
    names += maker.preset.name;
  }
  return names;
}

Result<> check_spec(const SynthSpec& spec, const Maker& maker) {
  const auto [cols, rows] = spec.shape;
  if (std::min(cols, rows) < 1 || std::max(cols, rows) > max_side_cells) {
    return fail(Problem::bad_input, "A map cannot be {}x{} cells; give each side from 1 to {}.",
                cols, rows, max_side_cells);
  }
  if (spec.year && !maker.make_year) {
    return fail(Problem::bad_input, "The preset '{}' has no years; use the preset 'country'.",
                spec.preset);
  }
  if (spec.year && (*spec.year < first_synthetic_year || *spec.year > last_synthetic_year)) {
    return fail(Problem::bad_input, "There is no year {}; give one from {} to {}.", *spec.year,
                first_synthetic_year, last_synthetic_year);
  }
  if (spec.only && (spec.only->empty() || !Rect{0, 0, cols, rows}.contains(*spec.only))) {
    return fail(Problem::bad_input, "The part {} is not inside the map of {}x{} cells.",
                to_string(*spec.only), cols, rows);
  }
  return {};
}

}  // namespace

std::vector<SynthPreset> synth_presets() {
  std::vector<SynthPreset> presets(makers.size());
  std::ranges::transform(makers, presets.begin(), &Maker::preset);
  return presets;
}

Result<std::unique_ptr<CellSource>> open_synthetic(const SynthSpec& spec) {
  const Maker* maker = maker_of(spec);
  if (!maker) {
    return fail(Problem::bad_input, "There is no preset '{}'; choose one of {}.", spec.preset,
                preset_names());
  }
  TRY(check_spec(spec, *maker));
  const Dice dice(spec.seed);
  auto painter = maker->make_year
                     ? maker->make_year(spec.shape, dice, spec.year.value_or(first_synthetic_year))
                     : maker->make(spec.shape, dice);
  if (spec.only) painter = std::make_unique<OnlyPart>(std::move(painter), *spec.only);
  return std::make_unique<SyntheticSource>(maker->describe(spec.shape), std::move(painter));
}

std::vector<Rect> synthetic_tiles(const SynthSpec& spec) {
  if (const auto tiles = maker_of(spec)->tiles) return tiles(spec.shape);
  constexpr int64_t side = 36'000;  // As in ESA WorldCover.
  return tiles_of({0, 0, spec.shape.cols, spec.shape.rows}, {side, side});
}

uint64_t most_imported_bytes(const SynthSpec& spec) {
  return spec.shape.cols * spec.shape.rows / maker_of(spec)->least_cells_per_byte;
}

}  // namespace patchcensus
