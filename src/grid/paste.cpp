#include "grid/paste.h"

#include <algorithm>
#include <utility>

namespace patchcensus {

Paste::Paste(const Rect& rect, Cells& target) : target_(target) {
  target_.reset(rect);
  target_.palette.fill(no_data);
}

Result<> Paste::add(const Cells& piece) {
  const Rect shared = intersect(piece.rect(), target_.rect());
  if (shared.empty()) return {};
  if (codes_ == 0 && (copied_.empty() || piece.palette == target_.palette)) {
    target_.palette = piece.palette;
    copied_.push_back(shared);
    for (int64_t row = shared.row; row < shared.end_row(); ++row) {
      std::copy_n(piece.at(shared.col, row), shared.cols, target_.at(shared.col, row));
    }
    return {};
  }
  if (!copied_.empty()) {
    const Cells so_far = target_;
    target_.palette.fill(no_data);
    for (const Rect& rect : std::exchange(copied_, {})) TRY(translate(so_far, rect));
  }
  return translate(piece, shared);
}

Result<> Paste::translate(const Cells& from, const Rect& rect) {
  const auto used = bytes_in_use(from, rect);
  std::array<uint8_t, 256> byte_for{};
  Code* const codes = target_.palette.data();
  for (size_t byte = 0; byte < used.size(); ++byte) {
    if (!used[byte]) continue;
    const auto index =
        static_cast<size_t>(std::find(codes, codes + codes_, from.palette[byte]) - codes);
    if (index == target_.palette.size()) return too_many_classes();
    if (index == codes_) codes[codes_++] = from.palette[byte];
    byte_for[byte] = static_cast<uint8_t>(index);
  }
  for (int64_t row = rect.row; row < rect.end_row(); ++row) {
    const uint8_t* bytes = from.at(rect.col, row);
    std::transform(bytes, bytes + rect.cols, target_.at(rect.col, row),
                   [&](uint8_t byte) { return byte_for[byte]; });
  }
  return {};
}

}  // namespace patchcensus
