#include "outlines/outline.h"

#include "base/bytes.h"

namespace patchcensus {

std::string wkb_of(const Outline& outline, const Geotransform& transform) {
  constexpr std::string_view multipolygon{"\1\6\0\0\0", 5};  // Little-endian, and the type.
  constexpr std::string_view polygon{"\1\3\0\0\0", 5};
  // As on a map whose first row is its southernmost.
  const bool is_mirrored = transform[1] * transform[5] > transform[2] * transform[4];
  Writer out;
  out.raw(multipolygon);
  out.fixed(static_cast<uint32_t>(outline.size()));
  for (const std::vector<CornerRing>& rings : outline) {
    out.raw(polygon);
    out.fixed(static_cast<uint32_t>(rings.size()));
    for (const CornerRing& ring : rings) {
      out.fixed(static_cast<uint32_t>(ring.size() + 1));
      for (size_t i = 0; i <= ring.size(); ++i) {
        const size_t at = is_mirrored ? ring.size() - i : i;
        const Place corner = ring[at == ring.size() ? 0 : at];
        out.fixed(transformed(transform, static_cast<double>(col_of(corner)),
                              static_cast<double>(row_of(corner))));
      }
    }
  }
  return out.take();
}

}  // namespace patchcensus
