#include "index/chips/draft_chip.h"

#include <algorithm>
#include <utility>

#include "grid/disjoint_sets.h"
#include "grid/seam_walk.h"

namespace patchcensus {
namespace {

std::array<uint8_t, 3> bytes_of(const ChipPiece& piece, int shift) {
  return {static_cast<uint8_t>(piece.cells >> shift),
          static_cast<uint8_t>(piece.half_faces >> shift),
          static_cast<uint8_t>(piece.half_upright_faces >> shift)};
}

bool is_large(const ChipPiece& piece) {
  return std::max(piece.cells, piece.half_faces) > UINT8_MAX;
}

}  // namespace

ChipDraft ChipDrafter::draft(const StripGround* ground) {
  if (std::memcmp(cells(), cells() + 1, chip_cells - 1) == 0) return {.classes = {*cells()}};
  pieces_.reset(classes_, ground != nullptr);
  scan_chip(scan_, {0, ground}, Connectivity::four, pieces_, rims_);
  ChipDraft chip;
  draft_runs(chip);
  if (!draft_nodes(ground, chip)) return chip;
  draft_rims(chip);
  find_touches(ground, chip.nodes.size());
  draft_links(ground, chip);
  return chip;
}

void ChipDrafter::draft_runs(ChipDraft& chip) const {
  std::array<uint16_t, 256> index_after{};  // One more than a class's index, once it has one.
  for (const uint16_t number : std::span(&pieces_.class_number[1], pieces_.count - 1)) {
    if (index_after[number] != 0) continue;
    chip.classes.push_back(static_cast<uint8_t>(number));
    index_after[number] = static_cast<uint16_t>(chip.classes.size());
  }
  const int bits = length_bits(chip.classes.size());
  const uint32_t longest = 1U << bits;
  chip.runs.reserve(2 * scan_.run_count());
  for (size_t run = 0; run < scan_.run_count(); ++run) {
    const uint32_t head = (index_after[scan_.cells()[scan_.run_cell[run]]] - 1U) << bits;
    uint32_t left = scan_.run_cell[run + 1] - scan_.run_cell[run];
    for (; left > longest; left -= longest) chip.runs.push_back(head | (longest - 1));
    chip.runs.push_back(head | (left - 1));
  }
}

// False if there are too many.
bool ChipDrafter::draft_nodes(const StripGround* ground, ChipDraft& chip) {
  pieces_.unite();
  std::vector<uint32_t> order{0};
  for (const uint32_t root : pieces_.add_up()) {
    if (pieces_.class_number[root] != 0) {
      order.push_back(root);
    } else if (root != 0) {
      pieces_.sums[0].cells += pieces_.sums[root].cells;
    }
  }
  if (order.size() > max_chip_nodes) return false;
  const auto small = std::stable_partition(
      order.begin() + 1, order.end(), [&](uint32_t root) { return is_large(pieces_.sums[root]); });
  node_of_piece_.assign(pieces_.count, 0);
  chip.nodes.reserve(order.size());
  for (auto root = order.begin(); root != order.end(); ++root) {
    const ChipPiece& piece = pieces_.sums[*root];
    node_of_piece_[*root] = static_cast<uint16_t>(chip.nodes.size());
    chip.nodes.push_back({static_cast<uint16_t>((piece.first >> batch_side_bits) * chip_side +
                                                piece.first % chip_side),
                          static_cast<uint8_t>(pieces_.class_number[*root]), bytes_of(piece, 0)});
    if (root < small) chip.high_bytes.push_back(bytes_of(piece, 8));
    if (ground == nullptr) continue;
    const GroundPiece rough = ground->rough_size(piece);
    const GroundPiece exact = *root == 0 ? rough : pieces_.ground[*root];
    chip.node_areas.push_back(exact.area - rough.area);
    chip.node_lengths.push_back(exact.length - rough.length);
  }
  for (size_t i = 0; i < pieces_.count; ++i)
    node_of_piece_[i] = node_of_piece_[pieces_.patches.parent(i)];
  return true;
}

void ChipDrafter::draft_rims(ChipDraft& chip) const {
  for (const Side side : all_sides) {
    chip.rim_starts[side] = rims_[side].starts;
    for (int run = 0; run < std::popcount(rims_[side].starts); ++run) {
      chip.rim_nodes.push_back(node_of_piece_[rims_[side].piece(run)]);
    }
  }
}

void ChipDrafter::find_touches(const StripGround* ground, size_t nodes) {
  touches_.assign(1, {});
  touch_of_nodes_.assign(nodes * nodes, 0);
  for (size_t node = 0; node < nodes; ++node) touch_of_nodes_[node * nodes + node] = 1;
  const auto touch_of = [&](size_t run, size_t other_run) -> Touch& {
    const uint16_t one = node_of_piece_[1 + scan_.run_label[run]];
    const uint16_t other = node_of_piece_[1 + scan_.run_label[other_run]];
    uint16_t& known = touch_of_nodes_[one * nodes + other];
    if (known == 0) {
      touches_.push_back({std::min(one, other), std::max(one, other)});
      known = touch_of_nodes_[other * nodes + one] = static_cast<uint16_t>(touches_.size());
    }
    return touches_[known - 1];
  };
  for (size_t run = 0; run < scan_.run_count(); ++run) {
    const uint32_t cell = scan_.run_cell[run];
    Touch& touch = touch_of(run, cell % chip_side != 0 ? run - 1 : run);
    touch.upright_faces += 1;
    if (ground != nullptr) touch.length += ground->height(cell / chip_side);
  }
  runs_.resize(scan_.run_count());
  for (uint32_t run = 0; run < scan_.run_count(); ++run) {
    runs_[run] = {static_cast<uint32_t>(scan_.run_cell[run + 1] - scan_.run_cell[run]), run};
  }
  const auto row = [&](size_t y) {
    return std::span(runs_.data() + scan_.first_run[y], runs_.data() + scan_.first_run[y + 1]);
  };
  for (size_t y = 1; y < chip_side; ++y) {
    const auto along = [&](uint32_t run, uint32_t above, uint32_t faces) {
      Touch& touch = touch_of(run, above);
      touch.level_faces += faces;
      if (ground != nullptr) touch.length += faces * ground->width[y];
    };
    const auto corner = [&](uint32_t run, uint32_t above, uint32_t next, uint32_t next_above) {
      touch_of(next, above);
      touch_of(run, next_above);
    };
    walk_seam(row(y), row(y - 1), along, corner);
  }
}

// Touch 0 is that of each node with itself, and means nothing.
void ChipDrafter::draft_links(const StripGround* ground, ChipDraft& chip) {
  std::vector<uint64_t> order;  // By the two classes, then with the corners last, then by index.
  order.reserve(touches_.size());
  DisjointSets within_class;
  within_class.reset(chip.nodes.size());
  for (size_t i = 1; i < touches_.size(); ++i) {
    const Touch& touch = touches_[i];
    const auto [low, high] =
        std::minmax(chip.nodes[touch.a].class_number, chip.nodes[touch.b].class_number);
    const bool is_corner = touch.level_faces + touch.upright_faces == 0;
    if (is_corner && low == 0) continue;
    if (low == high) {
      if (within_class.find(touch.a) == within_class.find(touch.b)) continue;
      within_class.unite(touch.a, touch.b);
    }
    order.push_back(uint64_t{low} << 32 | uint64_t{high} << 24 | (is_corner ? 1U << 16 : 0U) | i);
  }
  std::ranges::sort(order);
  chip.links.reserve(2 * order.size());
  for (size_t i = 0; i < order.size(); ++i) {
    if (i == 0 || order[i] >> 24 != order[i - 1] >> 24) {
      chip.pairs.push_back(
          {static_cast<uint8_t>(order[i] >> 32), static_cast<uint8_t>(order[i] >> 24)});
      if (ground != nullptr) chip.pair_lengths.push_back(0);
    }
    draft_touch(touches_[order[i] & UINT16_MAX], ground, chip);
  }
}

// Into the last pair. No reclass unites a class with no-data, so that has no links.
void ChipDrafter::draft_touch(Touch touch, const StripGround* ground, ChipDraft& chip) {
  ChipPair& pair = chip.pairs.back();
  pair.level_faces += touch.level_faces;
  pair.upright_faces += touch.upright_faces;
  if (ground != nullptr) {
    touch.length -= ground->rough_length(touch.level_faces, touch.upright_faces);
    chip.pair_lengths.back() += touch.length;
  }
  if (pair.low == 0) return;
  do {
    const ChipLink link{touch.a, touch.b, std::min(touch.level_faces, ChipLink::max_faces),
                        std::min(touch.upright_faces, ChipLink::max_faces)};
    chip.links.push_back(link);
    ++(link.level_faces + link.upright_faces > 0 ? pair.face_links : pair.corner_links);
    if (ground != nullptr) chip.link_lengths.push_back(std::exchange(touch.length, 0));
    touch.level_faces -= link.level_faces;
    touch.upright_faces -= link.upright_faces;
  } while (touch.level_faces + touch.upright_faces > 0);
}

}  // namespace patchcensus
