#include "grid/paste.h"

#include <algorithm>
#include <cstring>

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

std::array<bool, 256> bytes_in_use(const Cells& cells, const Rect& rect) {
  std::array<bool, 256> used{};
  for (int64_t row = rect.row; row < rect.end_row(); ++row) {
    const uint8_t* bytes = cells.at(rect.col, row);
    std::for_each(bytes, bytes + rect.cols, [&](uint8_t byte) { used[byte] = true; });
  }
  return used;
}

Result<uint8_t> byte_for_no_data(const Cells& cells) {
  const auto* const known = std::ranges::find(cells.palette, no_data);
  if (known != cells.palette.end()) return known - cells.palette.begin();
  for (int byte = UINT8_MAX; byte >= 0; --byte) {
    if (std::memchr(cells.data(), byte, cells.rect().cell_count()) == nullptr) return byte;
  }
  return too_many_classes();
}

tl::unexpected<Error> too_many_classes() {
  return fail(Problem::bad_input,
              "The map holds more than {} classes; check that it is a classified map, and group "
              "its values into fewer classes or name its no-data value with --nodata.",
              max_classes);
}

}  // namespace patchcensus
