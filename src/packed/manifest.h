// The table of contents of an imported map. docs/internals/formats.md gives the layout.
//
// A map is cut into packs, each one object in the store, and a pack into blocks that are compressed
// alone. A pack that one code fills has no object. The manifest is written last and holds each
// pack's checksum, so a map either has a manifest and is whole, or has none and is not a map.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "grid/map_info.h"
#include "index/map_index.h"

namespace patchcensus {

inline constexpr uint64_t max_packs = 1 << 22;  // 70 trillion cells.
inline constexpr const char* manifest_name = "manifest";

struct PackEntry {
  std::optional<Code> uniform;
  uint64_t checksum = 0;  // The last eight bytes of its border part (packed/pack.h).
  uint64_t size_bytes = 0;
  uint64_t border_bytes = 0;

  // Only for planning.
  uint64_t estimated_patches = 0;
  bool is_gap = false;  // The import knew beforehand that it is uniform.
};

// Packs are numbered in row-major order.
class PackGrid {
 public:
  explicit PackGrid(Shape map) : map_(map) {}

  [[nodiscard]] int64_t cols() const { return divide_up(map_.cols, pack_side); }
  [[nodiscard]] size_t count() const { return cols() * divide_up(map_.rows, pack_side); }
  [[nodiscard]] size_t index_at(int64_t col, int64_t row) const {
    return row / pack_side * cols() + col / pack_side;
  }
  [[nodiscard]] Rect rect_of(size_t index) const {
    const auto i = static_cast<int64_t>(index);
    return intersect({i % cols() * pack_side, i / cols() * pack_side, pack_side, pack_side},
                     {0, 0, map_.cols, map_.rows});
  }
  [[nodiscard]] std::vector<size_t> touching(const Rect& rect) const;

 private:
  Shape map_;
};

// By the number of the pack. overview.h says what they are.
using Thumbnails = std::map<size_t, std::string>;

// What importing some of a map's packs has produced.
struct PackList {
  std::map<size_t, PackEntry> entries;
  std::vector<Code> classes;  // Ascending.
  Thumbnails thumbnails;

  // Fails if there are then too many classes.
  [[nodiscard]] Result<> add(const PackList& other);
};

struct Manifest {
  MapInfo info;
  std::vector<Code> classes;
  std::vector<PackEntry> packs;
  uint64_t checksum = 0;  // Of the stored manifest.

  [[nodiscard]] PackGrid grid() const { return PackGrid(info.shape); }
  [[nodiscard]] uint64_t size_bytes() const;
};

// The checksum is part of the name, so two attempts never write different bytes to one key.
[[nodiscard]] std::string pack_name(size_t index, uint64_t checksum);

// The objects that a census of this map may read, apart from the manifest.
[[nodiscard]] std::vector<std::string> objects_of(const Manifest& manifest);

// The names of a pack's fold and chips in a cache, and a checksum of all that they depend on.
[[nodiscard]] std::string index_name(size_t index, const PackEntry& entry);
[[nodiscard]] std::string chips_name(size_t index, const PackEntry& entry);
[[nodiscard]] uint64_t index_identity(const MapInfo& map, const Rect& pack, const PackEntry& entry);

void write(Writer& out, const PackList& list);
[[nodiscard]] PackList read_pack_list(Reader& in);

[[nodiscard]] std::string encode(const Manifest& manifest);
[[nodiscard]] Result<Manifest> decode_manifest(std::string_view bytes);

// All that a stored manifest says, apart from its packs. The second gives a manifest without any.
[[nodiscard]] std::string description_of_manifest(std::string_view bytes);
[[nodiscard]] Result<Manifest> decode_description(std::string_view description);

// Whether they differ only in the checksums of their manifests. Requires: both can be decoded.
[[nodiscard]] bool describe_alike(std::string_view description, std::string_view other);

}  // namespace patchcensus
