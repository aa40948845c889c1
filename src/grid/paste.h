// Puts one rectangle of cells together from pieces whose palettes may differ.
#pragma once

#include "base/result.h"
#include "grid/cells.h"

namespace patchcensus {

class Paste {
 public:
  Paste(const Rect& rect, Cells& target);

  // Copies what `piece` and the target share. Fails if they then hold too many classes.
  [[nodiscard]] Result<> add(const Cells& piece);

 private:
  Result<> translate(const Cells& from, const Rect& rect);

  Cells& target_;
  // The pieces of one source usually have the same palette. For as long as they do, the target has
  // that palette too, and their bytes are copied as they are.
  std::vector<Rect> copied_;
  size_t codes_ = 0;  // After that, how many bytes of the target's own palette are in use.
};

}  // namespace patchcensus
