#include "index/chips/add_chip.h"

#include <numeric>

namespace patchcensus {
namespace {

void add_nodes(const Chip& chip, const ClassNumbers& numbers, const ChipPlace place,
               Pieces& pieces) {
  const Unaligned<ChipNode> nodes = chip.nodes;
  ChipPiece* const sums = &pieces.sums[pieces.count];
  uint16_t* const class_number = &pieces.class_number[pieces.count];
  for (size_t i = 0; i < nodes.size(); ++i) {
    const auto word = nodes.read<uint64_t>(i);  // The compiler would copy a ChipNode to the stack.
    const auto byte = [word](size_t offset) { return static_cast<uint8_t>(word >> 8 * offset); };
    constexpr size_t at = offsetof(ChipNode, sums);
    sums[i] = {place.first_at(word % chip_cells), byte(at), byte(at + 1), byte(at + 2)};
    class_number[i] = numbers[byte(offsetof(ChipNode, class_number))];
  }
  for (size_t i = 0; i < chip.high_bytes.size(); ++i) {
    const std::array<uint8_t, 3> high = chip.high_bytes[i];
    sums[i].cells += high[0] << 8;
    sums[i].half_faces += high[1] << 8;
    sums[i].half_upright_faces += high[2] << 8;
  }
  if (place.ground == nullptr) return;
  for (size_t i = 0; i < nodes.size(); ++i) {
    const GroundPiece rough = place.ground->rough_size(sums[i]);
    pieces.ground[pieces.count + i] = {rough.area + chip.node_areas[i],
                                       rough.length + chip.node_lengths[i]};
  }
}

// Both nodes had counted a link's faces.
void follow_links(const Chip& chip, size_t begin, size_t end, const StripGround* ground,
                  Pieces& pieces) {
  const Unaligned<ChipLink> links = chip.links;
  const auto base = static_cast<uint32_t>(pieces.count);
  const auto most = static_cast<uint32_t>(chip.nodes.size() - 1);
  ChipPiece* const sums = pieces.sums.data();
  Pieces::Join* join = &pieces.joins[pieces.join_count];
  for (size_t i = begin; i < end; ++i) {
    const ChipLink link = links[i];
    const uint32_t b = base + std::min<uint32_t>(link.b, most);
    *join++ = {base + std::min<uint32_t>(link.a, most), b};
    sums[b].half_faces -= link.level_faces + link.upright_faces;
    sums[b].half_upright_faces -= link.upright_faces;
    if (ground == nullptr) continue;
    pieces.ground[b].length -=
        2 * (ground->rough_length(link.level_faces, link.upright_faces) + chip.link_lengths[i]);
  }
  pieces.join_count += end - begin;
}

bool add_pairs(const Chip& chip, const ClassNumbers& numbers, const StripGround* ground,
               Connectivity rule, Pieces& pieces) {
  size_t link = 0;
  for (size_t i = 0; i < chip.pairs.size(); ++i) {
    const ChipPair pair = chip.pairs[i];
    const size_t low = numbers[pair.low];
    const size_t high = numbers[pair.high];
    Pieces::Faces& faces = pieces.faces[low * pieces.classes + high];
    faces.level += pair.level_faces;
    faces.upright += pair.upright_faces;
    if (ground != nullptr) {
      faces.length +=
          ground->rough_length(pair.level_faces, pair.upright_faces) + chip.pair_lengths[i];
    }
    const size_t end = link + pair.face_links + pair.corner_links;
    if (end > chip.links.size()) return false;
    if (low == high && low != 0) {
      follow_links(chip, link, rule == Connectivity::eight ? end : link + pair.face_links, ground,
                   pieces);
    }
    link = end;
  }
  return true;
}

}  // namespace

bool add_chip(const Chip& chip, const ClassNumbers& numbers, const ChipPlace& place,
              Connectivity rule, Pieces& pieces, ChipRims& rims) {
  pieces.expect_chip(chip.links.size());
  add_nodes(chip, numbers, place, pieces);
  if (!add_pairs(chip, numbers, place.ground, rule, pieces)) return false;
  size_t run = 0;
  for (const Side side : all_sides) {
    ChipRim& rim = rims[side];
    rim.starts = chip.rim_starts[side];
    rim.base = static_cast<uint32_t>(pieces.count);
    rim.most = static_cast<uint32_t>(chip.nodes.size() - 1);
    rim.numbers = chip.rim_nodes.read<decltype(rim.numbers)>(run);
    run += std::popcount(rim.starts);
  }
  pieces.count += chip.nodes.size();
  return true;
}

void add_filled_chip(uint8_t class_number, const ChipPlace& place, Pieces& pieces, ChipRims& rims) {
  pieces.expect_chip();
  const auto piece = static_cast<uint32_t>(class_number == 0 ? 0 : pieces.count++);
  for (ChipRim& rim : rims) {
    rim.starts = 1;
    rim.base = piece;
    rim.most = 0;
  }
  if (piece == 0) {
    pieces.sums[0].cells += chip_cells;
    return;
  }
  pieces.sums[piece] = {place.origin, chip_cells, 2 * chip_side, chip_side};
  pieces.class_number[piece] = class_number;
  if (const StripGround* ground = place.ground) {
    pieces.ground[piece] = {
        chip_side * std::reduce(ground->area.begin(), ground->area.end()),
        2 * ground->height_above.back() + chip_side * (ground->width[0] + ground->width.back())};
  }
}

}  // namespace patchcensus
