// How the table of one rectangle is stored:  layout | front | slot | slot | ...
//
// The front has the counts and the network. Each slot has one entry, and all slots have one size,
// so the layout alone says where an entry lies. Each of these ends in a checksum, which is seeded
// with all that the table depends on and with its place. docs/internals/formats.md has the details.
#pragma once

#include "tables/network.h"
#include "tables/table.h"

namespace patchcensus::tables {

// A test fails if the bytes or a metric's formula change, and this does not.
inline constexpr FormatTag tables_tag = "PCtab001";

struct Folded {
  Network network;  // Of a whole landscape, it has only the rectangle.
  GroupCounts counts;
  Table table;
};

struct TableRange {
  uint64_t offset = 0;
  uint64_t size_bytes = 0;
};

struct TableLayout {
  uint32_t front_bytes = 0;  // Zero if there is no table, because the land is too close to noise.
  uint16_t slot_bytes = 0;
  Mask groups = 0;  // As in Table.

  static constexpr uint64_t stored_bytes = 24;

  [[nodiscard]] bool has_table() const { return front_bytes != 0; }
  [[nodiscard]] TableRange front() const { return {stored_bytes, front_bytes}; }

  // Nothing if the set has no closed patches. Single groups come first, so that one read gets all.
  [[nodiscard]] std::optional<TableRange> slot_of(SetId set, const Grouping& grouping) const;
};

[[nodiscard]] std::string encode(const Folded& folded, const Grouping& grouping, uint64_t seed);
[[nodiscard]] std::string encode_no_table(uint64_t seed);

// Whether a range that was read at `offset` has its checksum.
[[nodiscard]] bool is_sound(std::string_view bytes, uint64_t offset, uint64_t seed);

// These give nothing for bytes that are damaged or malformed.
[[nodiscard]] std::optional<TableLayout> decode_layout(std::string_view prefix, uint64_t seed);
[[nodiscard]] std::optional<Folded> decode_folded(std::string_view object, const Rect& rect,
                                                  const Grouping& grouping, uint64_t seed);
[[nodiscard]] std::optional<Folded> decode_without_entries(std::string_view object,
                                                           const Rect& rect,
                                                           const Grouping& grouping, uint64_t seed);

// An object of networks alone, whose first cells may lie anywhere on the map.
[[nodiscard]] std::string encode_networks(std::span<const Network> networks, const Rect& map,
                                          uint64_t seed);
[[nodiscard]] std::optional<std::vector<Network>> decode_networks(std::string_view object,
                                                                  const Rect& map,
                                                                  const Grouping& grouping,
                                                                  uint64_t seed);

// These two require that the bytes are sound. The first leaves the table empty.
[[nodiscard]] std::optional<Folded> decode_front(std::string_view bytes, const Rect& rect,
                                                 const Grouping& grouping);
[[nodiscard]] std::optional<SetTotals> decode_entry(std::string_view bytes, const Rect& rect);

// Adds the entry's patches as the class `code`. `digest` is that code's place among its digests.
void add_entry(const SetTotals& entry, Code code, size_t digest, Totals& totals);

}  // namespace patchcensus::tables
