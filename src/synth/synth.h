// Synthetic maps of any size, computed on demand. docs/guide/synth.md shows them beside real ones.
//
// A cell depends only on the spec and on its own place, through integer arithmetic. So any
// rectangle can be computed alone, on any machine, and the pieces fit however the map is cut.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "grid/source.h"

namespace patchcensus {

inline constexpr int first_synthetic_year = 1985;
inline constexpr int last_synthetic_year = 2100;

struct SynthSpec {
  std::string preset = "continent";
  Shape shape;
  uint64_t seed = 1;
  std::optional<int> year;   // For a preset that is a series. Without it, first_synthetic_year.
  std::optional<Rect> only;  // The rest of the map is then no-data.
};

struct SynthPreset {
  std::string_view name;
  std::string_view description;  // One line.
};

// The default comes first.
[[nodiscard]] std::vector<SynthPreset> synth_presets();

// Takes a few milliseconds, whatever the size. Every cell's byte is its class's code, or 255 for
// no-data, which `planet` and `country` have.
[[nodiscard]] Result<std::unique_ptr<CellSource>> open_synthetic(const SynthSpec& spec);

// These two require that open_synthetic accepts `spec`.
[[nodiscard]] std::vector<Rect> synthetic_tiles(const SynthSpec& spec);  // Gaps included.
[[nodiscard]] uint64_t most_imported_bytes(const SynthSpec& spec);

}  // namespace patchcensus
