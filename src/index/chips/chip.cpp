#include "index/chips/chip.h"

#include <algorithm>

namespace patchcensus {
namespace {

static_assert(sizeof(ChipNode) == 6 && sizeof(ChipPair) == 10 && sizeof(ChipLink) == 4);

struct Counts {
  uint16_t runs = 0;
  uint16_t nodes = 0;
  uint16_t high_bytes = 0;
  uint16_t pairs = 0;
  uint16_t links = 0;
};

template <class Item>
uint16_t count_of(const std::vector<Item>& items) {
  return static_cast<uint16_t>(items.size());
}

template <class Item>
void write_items(Writer& out, const std::vector<Item>& items) {
  out.raw({reinterpret_cast<const char*>(items.data()), items.size() * sizeof(Item)});
}

// Padded in front, so that each can be read as the high bytes of a whole word.
void write_corrections(Writer& out, const std::vector<uint64_t>& values) {
  uint64_t magnitudes = 0;
  for (const uint64_t value : values) magnitudes |= std::min(value, ~value);
  const size_t width_bytes = std::bit_width(magnitudes) / 8 + 1;
  out.number(width_bytes);
  out.raw(std::string(8 - width_bytes, '\0'));
  for (const uint64_t& value : values) {
    out.raw({reinterpret_cast<const char*>(&value), width_bytes});
  }
}

}  // namespace

Corrections::Corrections(Reader& in, size_t count) : width_bytes_(in.number_up_to(8)) {
  in.require(width_bytes_ > 0);
  bytes_ = in.raw(8 - width_bytes_ + count * width_bytes_);
}

void write(Writer& out, const ChipDraft& chip) {
  out.fixed(static_cast<uint8_t>(chip.classes.size() - 1));
  write_items(out, chip.classes);
  if (chip.classes.size() == 1) return;
  out.fixed(Counts{count_of(chip.runs), count_of(chip.nodes), count_of(chip.high_bytes),
                   count_of(chip.pairs), count_of(chip.links)});
  write_items(out, chip.runs);
  if (chip.nodes.empty()) return;
  write_items(out, chip.nodes);
  write_items(out, chip.high_bytes);
  out.fixed(chip.rim_starts);
  write_items(out, chip.rim_nodes);
  write_items(out, chip.pairs);
  write_items(out, chip.links);
  if (chip.node_areas.empty()) return;
  for (const auto* values :
       {&chip.node_areas, &chip.node_lengths, &chip.pair_lengths, &chip.link_lengths}) {
    write_corrections(out, *values);
  }
}

bool read_chip(std::string_view bytes, bool on_ground, Chip& chip) {
  Reader in(bytes);
  chip.classes = {in, size_t{in.fixed<uint8_t>()} + 1};
  if (chip.classes.size() == 1) return true;
  const auto counts = in.fixed<Counts>();
  chip.runs = {in, counts.runs};
  chip.nodes = {in, counts.nodes};
  if (counts.nodes == 0) return in.ok();
  in.require(counts.nodes <= max_chip_nodes && counts.high_bytes <= counts.nodes);
  chip.high_bytes = {in, counts.high_bytes};
  chip.rim_starts = in.fixed<std::array<uint64_t, 4>>();
  size_t rim_runs = 0;
  for (const uint64_t starts : chip.rim_starts) {
    in.require((starts & 1) == 1);
    rim_runs += std::popcount(starts);
  }
  chip.rim_nodes = {in, rim_runs};
  chip.pairs = {in, counts.pairs};
  chip.links = {in, counts.links};
  if (!on_ground) return in.ok();
  chip.node_areas = {in, counts.nodes};
  chip.node_lengths = {in, counts.nodes};
  chip.pair_lengths = {in, counts.pairs};
  chip.link_lengths = {in, counts.links};
  return in.ok();
}

}  // namespace patchcensus
