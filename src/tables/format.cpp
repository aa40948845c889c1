#include "tables/format.h"

#include "base/check.h"
#include "grid/grid_bytes.h"
#include "metrics/totals_bytes.h"

namespace patchcensus::tables {
namespace {

constexpr FormatTag networks_tag = "PCtbn001";
constexpr size_t checksum_bytes = sizeof(uint64_t);

uint64_t checksum_at(std::string_view body, uint64_t offset, uint64_t seed) {
  Writer out;
  for (const uint64_t number : {checksum(body), offset, seed}) out.fixed(number);
  return checksum(out.take());
}

void append_checked(std::string_view body, uint64_t seed, Writer& object) {
  const uint64_t sum = checksum_at(body, object.size(), seed);
  object.raw(body);
  object.fixed(sum);
}

Writer begin_object(const TableLayout& layout, uint64_t seed) {
  Writer head;
  head.raw(tables_tag);
  head.fixed(layout);
  Writer object;
  append_checked(head.take(), seed, object);
  return object;
}

// Small numbers of either sign are short.
void write_signed(Writer& out, Uint128 value) {
  out.wide_number(value << 1 ^ static_cast<Uint128>(static_cast<Int128>(value) >> 127));
}
Uint128 read_signed(Reader& in) {
  const auto low = in.fixed<uint8_t>();
  const Uint128 value = low < 0x80 ? low : (low & 0x7fU) | in.wide_number() << 7;
  return value >> 1 ^ -(value & 1);
}

void write_term(Writer& out, const Term& term) {
  out.number(term.in);
  for (const uint64_t count : {term.cells, term.faces, term.upright_faces})
    out.signed_number(static_cast<int64_t>(count));
  write_signed(out, term.area);
  write_signed(out, term.length);
}

Mask read_mask(Reader& in) {
  return static_cast<Mask>(in.number_up_to(mask_count - 1));
}

Term read_term(Reader& in) {
  const auto count = [&] { return static_cast<uint64_t>(in.signed_number()); };
  return {read_mask(in), count(), count(), count(), read_signed(in), read_signed(in)};
}

void write_place(Writer& out, Place place, const Rect& rect) {
  out.number(col_of(place) - rect.col);
  out.number(row_of(place) - rect.row);
}

Place read_place(Reader& in, const Rect& rect) {
  const auto col = static_cast<int64_t>(in.number_up_to(rect.cols - 1));
  return place_of(rect.col + col, rect.row + static_cast<int64_t>(in.number_up_to(rect.rows - 1)));
}

// Its first cells lie within `rect`.
void write_network(Writer& out, const Network& network, const Rect& rect) {
  out.number(network.hubs.open.size());
  for (size_t i = 0; const Patch& hub : network.hubs.open) {
    const Gains& gains = network.gains[i++];
    write_place(out, hub.first, rect);
    write_term(out, Term::of(static_cast<Mask>(hub.code), hub));
    out.number(gains.terms.size());
    for (const Term& term : gains.terms) write_term(out, term);
    out.number(gains.firsts.size());
    for (const First& first : gains.firsts) {
      out.number(first.in);
      write_place(out, first.place, rect);
    }
  }
  out.number(network.links.size());
  for (const HubLink& link : network.links) {
    for (const uint32_t number : {uint32_t{link.in}, link.a, link.b}) out.number(number);
  }
  for (const Rim& rim : network.hubs.rims) {
    out.number(rim.size());
    for (const RimRun& run : rim) {
      out.number(run.length_cells);
      out.number(static_cast<uint32_t>(run.patch + 1));
    }
  }
}

Network read_network(Reader& in, const Rect& own, const Rect& rect, size_t groups) {
  Network network{.hubs = {own}};
  const size_t hubs = in.count();
  network.hubs.open.resize(hubs);
  network.gains.resize(hubs);
  for (size_t i = 0; Patch & hub : network.hubs.open) {
    Gains& gains = network.gains[i++];
    hub.first = read_place(in, rect);
    const Term sizes = read_term(in);
    sizes.add_to(hub);
    in.require(static_cast<size_t>(hub.code = sizes.in) < groups);
    gains.terms.resize(in.count());
    for (Term& term : gains.terms) term = read_term(in);
    gains.firsts.resize(in.count());
    for (First& first : gains.firsts) first = {read_mask(in), read_place(in, rect)};
  }
  const auto below = [&](uint64_t end) {
    const uint64_t number = in.number();
    return static_cast<uint32_t>(in.require(number < end) ? number : 0);
  };
  network.links.resize(in.count());
  for (HubLink& link : network.links) link = {read_mask(in), below(hubs), below(hubs)};
  for (const Side side : all_sides) {
    Rim& rim = network.hubs.rims[side];
    rim.resize(in.count());
    int64_t length = 0;
    for (RimRun& run : rim) {
      run = {below(UINT32_MAX), below(hubs + 1) - 1};
      length += run.length_cells;
    }
    in.require(rim.empty() || length == length_of(side, own));
  }
  return network;
}

std::string front_of(const Folded& folded) {
  Writer out;
  out.number(folded.counts.cells_inside);
  out.number(folded.counts.cells.size());
  for (const auto& [group, cells] : folded.counts.cells) {
    write_code(out, group);
    out.number(cells);
  }
  out.number(folded.counts.edges.size());
  for (const auto& [groups, edge] : folded.counts.edges) {
    write_code(out, groups.first);
    write_code(out, groups.second);
    out.number(edge.faces);
    out.number(edge.upright_faces);
    out.wide_number(edge.ground_length);
  }
  write_network(out, folded.network, folded.network.hubs.rect);
  return out.take();
}

std::optional<std::string_view> sound_part(std::string_view object, TableRange range,
                                           uint64_t seed) {
  const std::string_view bytes =
      object.substr(std::min<size_t>(range.offset, object.size()), range.size_bytes);
  return is_sound(bytes, range.offset, seed) ? std::optional(bytes) : std::nullopt;
}

// Empty, as zeros are read, if it has no patches.
std::string bytes_of(const SetTotals* entry, const Rect& rect) {
  if (entry == nullptr) return {};
  Writer out;
  out.number(1);
  write(out, Totals{.classes = {{0, entry->totals}}}, rect);
  out.fixed(entry->digests);
  return out.take();
}

void for_each_stored_set(const TableLayout& layout, const Grouping& grouping, const auto& visit) {
  if (grouping.merges()) return for_each_set(layout.groups, visit);
  for (size_t group = 0; group < grouping.size(); ++group) visit(static_cast<SetId>(group));
}

}  // namespace

std::optional<TableRange> TableLayout::slot_of(SetId set, const Grouping& grouping) const {
  uint64_t slot = set;
  if (grouping.merges()) {
    const uint64_t count = std::popcount(groups);
    const uint64_t rule = (set & corners) != 0 ? 1 : 0;
    uint64_t packed = 0;  // Its bits among those of `groups`.
    for (Mask bit = corners / 2; bit != 0; bit /= 2)
      packed = (groups & bit) != 0 ? 2 * packed + ((set & bit) != 0 ? 1 : 0) : packed;
    if (packed == 0) return std::nullopt;
    const uint64_t earlier_merged = packed - 1 - std::bit_width(packed);
    const uint64_t all_merged = (uint64_t{1} << count) - 1 - count;
    slot = std::has_single_bit(packed) ? rule * count + std::countr_zero(packed)
                                       : 2 * count + rule * all_merged + earlier_merged;
  }
  return TableRange{stored_bytes + front_bytes + slot * slot_bytes, slot_bytes};
}

std::string encode(const Folded& folded, const Grouping& grouping, uint64_t seed) {
  const std::string front = front_of(folded);
  TableLayout layout{static_cast<uint32_t>(front.size() + checksum_bytes), 1,
                     folded.table.groups()};
  std::map<uint64_t, std::string> slots;
  size_t longest = 1;
  for_each_stored_set(layout, grouping, [&](SetId set) {
    std::string& slot = slots[layout.slot_of(set, grouping).value().offset];
    slot = bytes_of(folded.table.find(set), folded.network.hubs.rect);
    longest = std::max(longest, slot.size());
  });
  CHECK(longest + checksum_bytes <= UINT16_MAX, "an entry of a table has {} bytes", longest);
  layout.slot_bytes = static_cast<uint16_t>(longest + checksum_bytes);
  Writer object = begin_object(layout, seed);
  object.reserve(TableLayout::stored_bytes + layout.front_bytes + slots.size() * layout.slot_bytes);
  append_checked(front, seed, object);
  for (auto& [place, slot] : slots) {
    slot.resize(longest);
    append_checked(slot, seed, object);
  }
  return object.take();
}

std::string encode_no_table(uint64_t seed) {
  return begin_object({}, seed).take();
}

bool is_sound(std::string_view bytes, uint64_t offset, uint64_t seed) {
  return bytes.size() > checksum_bytes &&
         seal_of(bytes) ==
             checksum_at(bytes.substr(0, bytes.size() - checksum_bytes), offset, seed);
}

std::optional<TableLayout> decode_layout(std::string_view prefix, uint64_t seed) {
  prefix = prefix.substr(0, TableLayout::stored_bytes);
  if (!is_sound(prefix, 0, seed) || !prefix.starts_with(tables_tag)) return std::nullopt;
  return Reader(prefix.substr(tables_tag.size())).fixed<TableLayout>();
}

std::optional<Folded> decode_front(std::string_view bytes, const Rect& rect,
                                   const Grouping& grouping) {
  Reader in(bytes.substr(0, bytes.size() - checksum_bytes));
  const auto read_group = [&] {
    const Code group = read_code(in);
    in.require(group == no_data || static_cast<size_t>(group) < grouping.size());
    return group;
  };
  Folded folded;
  folded.counts.cells_inside = in.number();
  for (size_t left = in.count(); left > 0 && in.ok(); --left) {
    uint64_t& cells = folded.counts.cells[read_group()];
    cells = in.number();
  }
  for (size_t left = in.count(); left > 0 && in.ok(); --left) {
    EdgeFaces& edge = folded.counts.edges[{read_group(), read_group()}];
    edge = {in.number(), in.number(), in.wide_number()};
  }
  folded.network = read_network(in, rect, rect, grouping.size());
  return in.finished() ? std::optional(std::move(folded)) : std::nullopt;
}

std::optional<SetTotals> decode_entry(std::string_view bytes, const Rect& rect) {
  Reader in(bytes);
  SetTotals entry;
  if (in.number() != 0) {
    entry.totals = std::move(read_totals(in, rect).classes[0]);
    entry.digests = in.fixed<decltype(entry.digests)>();
  }
  return in.ok() ? std::optional(std::move(entry)) : std::nullopt;
}

std::optional<Folded> decode_without_entries(std::string_view object, const Rect& rect,
                                             const Grouping& grouping, uint64_t seed) {
  const auto layout = decode_layout(object, seed);
  const auto front = layout ? sound_part(object, layout->front(), seed) : std::nullopt;
  return front ? decode_front(*front, rect, grouping) : std::nullopt;
}

std::optional<Folded> decode_folded(std::string_view object, const Rect& rect,
                                    const Grouping& grouping, uint64_t seed) {
  const auto layout = decode_layout(object, seed);
  auto folded = decode_without_entries(object, rect, grouping, seed);
  if (!layout || !folded) return std::nullopt;
  Table& table = folded->table = Table(layout->groups);
  bool is_whole = true;
  for_each_stored_set(*layout, grouping, [&](SetId set) {
    const auto slot = sound_part(object, layout->slot_of(set, grouping).value(), seed);
    auto entry = slot ? decode_entry(*slot, rect) : std::nullopt;
    is_whole &= entry.has_value();
    if (entry && entry->totals.patches > 0) table[set] = std::move(*entry);
  });
  return is_whole ? std::move(folded) : std::nullopt;
}

std::string encode_networks(std::span<const Network> networks, const Rect& map, uint64_t seed) {
  Writer out;
  out.fixed(seed);
  out.number(networks.size());
  for (const Network& network : networks) {
    write(out, network.hubs.rect);
    write_network(out, network, map);
  }
  return seal(networks_tag, out.take());
}

std::optional<std::vector<Network>> decode_networks(std::string_view object, const Rect& map,
                                                    const Grouping& grouping, uint64_t seed) {
  Reader in(unseal(networks_tag, object).value_or(""));
  in.require(in.fixed<uint64_t>() == seed);
  std::vector<Network> networks(in.count());
  for (Network& network : networks) network = read_network(in, read_rect(in), map, grouping.size());
  return in.finished() ? std::optional(std::move(networks)) : std::nullopt;
}

void add_entry(const SetTotals& entry, Code code, size_t digest, Totals& totals) {
  if (entry.totals.patches == 0) return;
  ClassTotals& of_class = totals.classes[code];
  of_class += entry.totals;
  for (Patch& patch : of_class.largest) patch.code = code;
  if (code != background_code) totals.digest += entry.digests.at(digest);
}

}  // namespace patchcensus::tables
