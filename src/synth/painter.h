// What a preset has to do: say which class each cell of a rectangle holds.
#pragma once

#include <optional>

#include "grid/cells.h"

namespace patchcensus::synth {

// Stands for no-data in every synthetic map. It is no class's code.
inline constexpr uint8_t no_data_byte = 255;

class Painter {
 public:
  virtual ~Painter() = default;

  // Writes a class code into every cell. The rectangle is inside the map and not empty.
  virtual void paint(Cells& cells) const = 0;

  [[nodiscard]] virtual std::optional<Code> uniform_code(const Rect& /*rect*/) const {
    return std::nullopt;
  }

  [[nodiscard]] virtual bool is_gap(const Rect& /*rect*/) const { return false; }
};

}  // namespace patchcensus::synth
