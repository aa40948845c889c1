// Notes the shortcuts that a size, a count or a cache's state turns on.
//
// A comparison with the plain route says nothing of a shortcut that it has not taken. So each one
// notes itself here, and tests/unit/census/shortcuts_test.cpp must have a case that takes it.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>

namespace patchcensus {

enum class Shortcut : uint8_t {
  // Summaries.
  uniform_part,
  fold_of_pack,
  fold_of_part,
  remembered_summary,
  squares_of_pyramid,
  chips,
  bands_of_chips,
  trimmed_strip,

  // Stored tables.
  table_of_whole_map,
  table_of_region,
  stored_whole_sizes,

  // The whole sizes of a region's patches.
  rim_round_small_regions,
  inner_side_of_border,
  outer_side_of_border,
  uncut_chunk_outside,
  both_sides_of_border,
  remembered_border,
  landmark,
  weighing_begun_again,

  // Whole patches.
  stored_node_of_tree,
  dropped_pack_of_tree,
  settled_outside_of_node,
  dropped_tiles_of_finder,
  early_whole_areas,

  // Measures within a tile.
  known_shape,
  neighbour_two_cols_east,
  search_shared_by_a_patch,
  search_shared_by_a_square,

  // Shapes on their way to the workers.
  shared_lattice,
  changes_from_the_store,

  count
};

inline std::array<std::atomic<bool>, static_cast<size_t>(Shortcut::count)> shortcuts_taken;

// Only the first call writes, so threads do not contend for the flag.
inline void note_taken(Shortcut shortcut) {
  std::atomic<bool>& is_taken = shortcuts_taken[static_cast<size_t>(shortcut)];
  if (!is_taken.load(std::memory_order_relaxed)) is_taken = true;
}

}  // namespace patchcensus
