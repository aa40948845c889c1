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

}  // namespace patchcensus
