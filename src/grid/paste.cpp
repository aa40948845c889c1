#include "grid/paste.h"

#include <algorithm>

namespace patchcensus {

Paste::Paste(const Rect& rect, Cells& target) : target_(target) {
  target_.reset(rect);
  target_.palette.fill(no_data);
}

Result<> Paste::add(const Cells& piece) {
  const Rect shared = intersect(piece.rect(), target_.rect());
  if (shared.empty()) return {};
  const auto used = bytes_in_use(piece, shared);
  std::array<uint8_t, 256> byte_for{};
  Code* const codes = target_.palette.data();
  for (size_t byte = 0; byte < used.size(); ++byte) {
    if (!used[byte]) continue;
    const auto index =
        static_cast<size_t>(std::find(codes, codes + codes_, piece.palette[byte]) - codes);
    if (index == target_.palette.size()) return too_many_classes();
    if (index == codes_) codes[codes_++] = piece.palette[byte];
    byte_for[byte] = static_cast<uint8_t>(index);
  }
  for (int64_t row = shared.row; row < shared.end_row(); ++row) {
    const uint8_t* from = piece.at(shared.col, row);
    std::transform(from, from + shared.cols, target_.at(shared.col, row),
                   [&](uint8_t byte) { return byte_for[byte]; });
  }
  return {};
}

}  // namespace patchcensus
