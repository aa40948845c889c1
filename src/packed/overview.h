// What an import stores so that a map can be drawn at any scale without reading all its cells.
//
// Each pack has a view: an object that holds it at an eighth of its side. It also has a thumbnail,
// far smaller still, and one object, the overview, holds all the map's thumbnails. A pack that one
// code fills has neither. No census reads any of this.
#pragma once

#include <string>

#include "packed/manifest.h"

namespace patchcensus {

inline constexpr int view_level = 3;
inline constexpr const char* overview_name = "overview";

// 6, or more for a map whose overview would otherwise not be at home in memory.
[[nodiscard]] int thumbnail_level(Shape map);

[[nodiscard]] std::string view_name(size_t index, const PackEntry& pack);

// A view holds its pack's checksum, and the overview the manifest's, so neither can be taken for
// another map's. Decoding fails with a phrase that can follow the object's name.
[[nodiscard]] std::string encode_view(const Cells& view, const PackEntry& pack);
[[nodiscard]] Result<Cells> decode_view(std::string_view bytes, const Rect& rect,
                                        const PackEntry& pack);

[[nodiscard]] std::string thumbnail_of(const Cells& view, Shape map);

[[nodiscard]] std::string encode_overview(const Thumbnails& thumbnails, const Manifest& manifest);

// The whole map, at its thumbnail_level.
[[nodiscard]] Result<Cells> decode_overview(std::string_view bytes, const Manifest& manifest);

[[nodiscard]] Cells filled_with(Code code, const Rect& rect);

}  // namespace patchcensus
