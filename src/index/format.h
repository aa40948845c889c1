// How a fold is stored:  sealed header | directory | records
//
// Records of one kind under one condition are a *group*. The directory lists the groups, and has a
// checksum for each page of records. So a job reads only the groups that it takes, and still checks
// every byte that it reads. docs/internals/formats.md gives the layout.
#pragma once

#include <bit>

#include "base/bytes.h"

namespace patchcensus::fold {

inline constexpr FormatTag tag = "PCfld002";
inline constexpr uint64_t page_bytes = 4096;
inline constexpr uint64_t most_bytes = 1 << 26;  // A pack whose fold would be larger gets none.

struct Header {
  uint64_t identity = 0;
  uint64_t directory_bytes = 0;  // Zero if the pack has no fold.
  uint64_t directory_checksum = 0;
};
inline constexpr uint64_t header_bytes = tag.size() + sizeof(Header) + sizeof(uint64_t);

// A pack numbers its classes from the commonest. A mask has a bit for each of the first 30, and one
// that stands for "corners join".
//
// A node of a rarer class stays a hub, and so do its neighbours. Their conditions never name more
// than two classes, so the mask is then `rare` with the two numbers in its lowest bytes.
using Mask = uint32_t;
inline constexpr int rare_bit = 30;
inline constexpr Mask rare = Mask{1} << rare_bit;
inline constexpr Mask corners = Mask{1} << 31;

// The bit of a class, which is `rare` if it has none of its own.
[[nodiscard]] constexpr Mask bit_of(uint8_t a) {
  return Mask{1} << std::min<int>(a, rare_bit);
}

// Says that two classes, which may be the same, are merged.
[[nodiscard]] constexpr Mask mask_of(uint8_t a, uint8_t b) {
  const Mask both = bit_of(a) | bit_of(b);
  return (both & rare) == 0 ? both : rare | Mask{std::max(a, b)} << 8 | std::min(a, b);
}

[[nodiscard]] constexpr uint8_t first_class_of(Mask in) {
  return static_cast<uint8_t>((in & rare) != 0 ? in : std::countr_zero(in));
}

// A *pair* is two numbers of 24 bits. A *row* is a key, cells, half the faces and half the upright
// faces; and on a longitude/latitude map, a true area and a true length, each less its
// SizeEstimate.
enum class Kind : uint8_t {
  rim,     // Pairs: a run's length, and its hub plus one. Every job takes these.
  hubs,    // Rows, keyed by their first cells. Every job takes these too.
  terms,   // Rows, keyed by a hub. The amounts are signed.
  firsts,  // Pairs: a hub, and a cell that it gains, which lies before its own first cell.
  links,   // Pairs: two hubs that are one patch.
  closed,  // Rows, keyed by their first cells: whole patches.
  loose,   // Closed patches whose groups would be small. Each has an `out` of its own.
  summed,  // Closed patches that the group before counts too.
  sums,    // One PreparedSums (index/prepared_sums.h), in the room of so many wide rows.
  totals,  // Likewise one PreparedTotals. `in` has its class and `corners`, and `out` the class
           // too, so a release that does not know this kind never takes it.
};

[[nodiscard]] constexpr bool has_pairs(Kind kind) {
  return kind == Kind::rim || kind == Kind::firsts || kind == Kind::links;
}

inline constexpr uint64_t narrow_row_bytes = 6;  // Or a pair's.
inline constexpr uint64_t wide_row_bytes = 16;

// A job takes a group if it gives all the classes of `in` one code, and none of `out` that code.
// With `corners` in `in` it must be 8-way, and with `corners` in `out` it must be 4-way.
struct Group {
  Mask in = 0;
  Mask out = 0;
  uint16_t count = 0;
  Kind kind = Kind::rim;
  uint8_t is_wide : 1 = 0;       // Whether the amounts take four bytes each, or one.
  uint8_t ground_bytes : 7 = 0;  // Of each true area and each true length.

  // Without the true areas and lengths, which come last.
  [[nodiscard]] constexpr uint64_t plain_bytes() const {
    const uint64_t out_bytes = (kind == Kind::loose ? 2 : 0) << is_wide;
    return count * (narrow_row_bytes + (wide_row_bytes - narrow_row_bytes) * is_wide + out_bytes);
  }
  [[nodiscard]] constexpr uint64_t size_bytes() const {
    return plain_bytes() + uint64_t{count} * 2 * ground_bytes;
  }
};
static_assert(sizeof(Group) == 12);

// A loose row's `out` is stored with `corners` as its lowest bit, so that most fit in 16.
[[nodiscard]] constexpr Mask stored_out(Mask out) {
  return std::rotl(out, 1);
}

}  // namespace patchcensus::fold
