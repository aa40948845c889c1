// Reads as much of a stored fold as one job needs.
#pragma once

#include <functional>
#include <span>

#include "grid/cell_size.h"
#include "grid/reclass.h"
#include "index/format.h"

namespace patchcensus {

struct FoldQuery {
  const Reclass& reclass;
  Connectivity rule = Connectivity::eight;

  // If set, sums that were prepared for cells of this size will do in place of their patches.
  const CellSize* sums_for = nullptr;

  // If so, only the sizes of the open patches will be right, and a tenth as much is read.
  bool is_for_rim = false;
  std::span<const Code> only;  // If there are any, all other codes count as no-data.
};

// Keeps its memory from pack to pack.
struct LoadedFold {
  struct TakenGroup {
    fold::Group group;
    uint32_t offset = 0;  // Of its records in `bytes`.
  };

  bool takes_sums = false;
  bool on_ground = false;
  std::array<uint32_t, 4> rim_runs{};  // By Side.

  // These four hold after the job's reclass.
  std::array<Code, 256> code_of_class{};
  std::array<fold::Mask, fold::rare_bit + 1> merged_with{};  // By class, with `corners` if 8-way.
  std::vector<Edge> edges;
  uint64_t no_data_cells = 0;

  // The classes whose closed patches all come as prepared totals.
  fold::Mask with_totals = 0;
  [[nodiscard]] bool has_totals_for(const fold::Group& group) const {
    return (with_totals & fold::bit_of(fold::first_class_of(group.in))) != 0;
  }

  // Such hubs keep their numbers, but are not read.
  [[nodiscard]] bool leaves_out(const fold::Group& group) const {
    return group.kind == fold::Kind::hubs &&
           code_of_class[fold::first_class_of(group.in)] == no_data;
  }

  std::vector<TakenGroup> groups;
  std::vector<char> bytes;  // They can be read for `slack_bytes` before and after any group.
  static constexpr size_t slack_bytes = 64;
};

// Fills `into` from the index file, and says whether it could.
using ReadAt = std::function<bool(uint64_t offset, std::span<char> into)>;

enum class FoldState { loaded, noise, damaged };

// A file that was built with another `identity` counts as damaged.
[[nodiscard]] FoldState load_fold(const ReadAt& read_at, uint64_t identity, const FoldQuery& query,
                                  LoadedFold& fold);

}  // namespace patchcensus
