#pragma once

#include "base/result.h"
#include "grid/cells.h"

namespace patchcensus {

// Puts one rectangle of cells together from pieces whose palettes differ.
class Paste {
 public:
  Paste(const Rect& rect, Cells& target);

  // Copies what `piece` and the target share. Fails if they then hold too many classes.
  [[nodiscard]] Result<> add(const Cells& piece);

 private:
  Cells& target_;
  size_t codes_ = 0;
};

// Which of the 256 bytes occur in `rect`.
[[nodiscard]] std::array<bool, 256> bytes_in_use(const Cells& cells, const Rect& rect);

// One that means no-data already, or else one that no cell holds.
[[nodiscard]] Result<uint8_t> byte_for_no_data(const Cells& cells);

[[nodiscard]] tl::unexpected<Error> too_many_classes();

}  // namespace patchcensus
