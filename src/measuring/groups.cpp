#include "measuring/groups.h"

#include "base/fields.h"
#include "grid/grid_bytes.h"
#include "measuring/run_tree.h"

namespace patchcensus {
namespace {

// Chooses the runs that a rectangle keeps.
class GroupRim {
 public:
  GroupRim(const Rect& rect, const MeasureContext& job)
      : rect_(rect), job_(job), bounds_(job.frame.bounds) {}

  // Requires: they are in row-major order, and their members are roots.
  void thin(GroupRuns& runs) {
    if (rect_ == bounds_) return runs.clear();
    is_kept_.assign(runs.size(), 0);
    if (rect_.row > bounds_.row) look_from(rect_.row - 1, runs);
    if (rect_.end_row() < bounds_.end_row()) look_from(rect_.end_row(), runs);
    for (size_t first = 0, end = 0; first < runs.size(); first = end) {
      while (end < runs.size() && runs[end].row == runs[first].row) ++end;
      look_along(first, end, runs);
    }
    size_t kept = 0;
    for (size_t i = 0; i < runs.size(); kept += is_kept_[i++]) runs[kept] = runs[i];
    runs.resize(kept);
  }

 private:
  // The nearest point of a meridian lies a little poleward, so a cell this close to the side may be
  // nearer to one beyond it than the cell before it in its column is.
  [[nodiscard]] double squared_sag(int64_t row) const {
    if (job_.ruler.is_flat()) return 0;
    const double y = static_cast<double>(row) + 0.5;
    const double radius_m = job_.ruler.between(y, y).from.radius_m;
    const double share = job_.squared_gap / (radius_m * radius_m);
    return job_.squared_gap * (16 * share < 1 ? 4 * share : 1);
  }

  void look_from(int64_t outside_row, const GroupRuns& runs) {
    const double sag = squared_sag(outside_row);
    cover_.assign(rect_.cols, no_patch);
    double squared = 0;
    int64_t row = -1;
    for (size_t step = 0; step < runs.size(); ++step) {
      const size_t i = outside_row < rect_.row ? step : runs.size() - 1 - step;
      const GroupRun& run = runs[i];
      if (run.row != row) squared = job_.ruler.squared(row = run.row, outside_row, 0);
      if (squared > job_.squared_gap) break;
      const auto columns = std::span(cover_).subspan(run.col - rect_.col, run.length());
      uint32_t shows = squared <= sag ? 1 : 0;
      for (uint32_t& cover : columns) shows |= std::exchange(cover, run.member) ^ run.member;
      is_kept_[i] |= shows != 0 ? 1 : 0;
    }
  }

  // It depends on the row alone, so no tiling shows in which groups stay open.
  int64_t cols_in_reach(int64_t row) {
    if (const Rect band = intersect(tile_at(0, row, {1, 64}), job_.map.rect()); band != band_) {
      reach_cols_ = -job_.ruler.reach(band_ = band, job_.squared_gap).col;
    }
    return reach_cols_;
  }

  // At the runs of one row, from the west and from the east.
  void look_along(size_t first, size_t end, const GroupRuns& runs) {
    const int64_t reach = cols_in_reach(runs[first].row);
    const int64_t turn =
        job_.has_short_way_round() ? job_.ruler.rounded_turn_cols() - 1 : INT64_MAX / 2;
    // Where a map holds the same ground twice, an outside cell may lie between any two runs.
    const bool overlaps = bounds_.cols - 1 > turn;
    for (size_t i = first; i < end; ++i) {
      const int64_t col = runs[i].col - reach;
      const bool goes_round = col + turn < bounds_.end_col();
      if (!goes_round && (col >= rect_.col || rect_.col == bounds_.col)) break;
      if (i == first || runs[i].member != runs[i - 1].member || (goes_round && overlaps))
        is_kept_[i] = 1;
    }
    for (size_t i = end; i-- > first;) {
      const int64_t end_col = runs[i].end_col + reach;
      const bool goes_round = end_col - turn > bounds_.col;
      if (!goes_round && (end_col <= rect_.end_col() || rect_.end_col() == bounds_.end_col()))
        break;
      if (i + 1 == end || runs[i].member != runs[i + 1].member || (goes_round && overlaps))
        is_kept_[i] = 1;
    }
  }

  Rect rect_;
  const MeasureContext& job_;
  Rect bounds_;
  Rect band_;  // The rows that were last asked about.
  int64_t reach_cols_ = 0;
  std::vector<uint32_t> cover_;  // For each column, the group that was last seen in it.
  std::vector<uint8_t> is_kept_;
};

// `open` comes with members in place of groups, and with all of its runs.
Grouped close_groups(std::vector<PatchGroup> members, DisjointSets& sets, OpenGroups open,
                     const Rect& rect, const MeasureContext& job) {
  for (uint32_t i = 0; i < members.size(); ++i) {
    const uint32_t root = sets.parents()[i] = sets.parent(sets.parent(i));
    if (root == i) continue;
    members[root].first = std::min(members[root].first, members[i].first);
    members[root].size += members[i].size;
  }
  std::vector<uint8_t> is_open(members.size());
  for (const uint32_t member : open.of_open_patch) is_open[sets.parent(member)] = 1;
  GroupRim rim(rect, job);
  for (auto& [code, runs] : open.rims) {
    for (GroupRun& run : runs) run.member = sets.parent(run.member);
    rim.thin(runs);
    runs.shrink_to_fit();
    for (const GroupRun& run : runs) is_open[run.member] = 1;
  }
  std::erase_if(open.rims, [](const auto& entry) { return entry.second.empty(); });

  Grouped all{.of_member = std::vector<uint32_t>(members.size())};
  std::vector<uint32_t> roots;
  for (uint32_t i = 0; i < members.size(); ++i) {
    if (is_open[i] != 0) roots.push_back(i);
  }
  std::ranges::sort(roots, {}, [&](uint32_t root) { return members[root].first; });
  for (const uint32_t root : roots) {
    all.of_member[root] = open.groups.size();
    open.groups.push_back(members[root]);
  }
  for (uint32_t i = 0; i < members.size(); ++i) {
    if (sets.parent(i) == i && is_open[i] == 0) {
      all.of_member[i] = roots.size() + all.closed.size();
      all.closed.push_back(members[i]);
    }
    all.of_member[i] = all.of_member[sets.parent(i)];
  }
  for (uint32_t& member : open.of_open_patch) member = all.of_member[member];
  for (auto& [code, runs] : open.rims) {
    for (GroupRun& run : runs) run.member = all.of_member[run.member];
  }
  all.open = std::move(open);
  return all;
}

}  // namespace

Grouped group_tile(const TilePieces& pieces, std::span<const Patch> open,
                   std::span<const Patch> closed, const MeasureContext& job) {
  OpenGroups all;
  std::vector<PatchGroup> members(pieces.size());
  std::vector<GroupRuns*> homes;
  for (const auto [code, begin, end] : pieces.classes()) {
    homes.push_back(&all.rims[code]);
    homes.back()->reserve(pieces.count_runs({code, begin, end}));
    for (uint32_t i = begin; i < end; ++i) members[i] = {pieces.patch_of(i), code};
  }
  for (const Patch& patch : open) {
    members[all.of_open_patch.emplace_back(pieces.piece_at(patch.first))].size = patch.size();
  }
  std::array<uint32_t, 256> last_pieces{};  // Each class's patches come nearly in order.
  for (const Patch& patch : closed) {
    uint32_t& last = last_pieces[patch.code & 0xff];
    members[last = pieces.piece_after(last, patch.first)].size = patch.size();
  }
  pieces.for_each_run([&](const CellRun& run, uint32_t piece) {
    homes[pieces.class_of(piece)]->push_back({run, piece});
  });
  all.rims.erase(background_code);
  DisjointSets sets;
  sets.reset(members.size());
  NearRuns near(job, sets);
  for (const auto& [code, runs] : all.rims) near.unite_within(runs, pieces.tile());
  return close_groups(std::move(members), sets, std::move(all), pieces.tile(), job);
}

Grouped merge_groups(std::span<const OpenGroups* const> parts, const Joined& joined,
                     const MeasureContext& job) {
  OpenGroups all;
  std::vector<PatchGroup> members;
  DisjointSets sets;
  sets.reset(parts.front()->groups.size() + parts.back()->groups.size());
  NearRuns near(job, sets);
  std::vector<uint32_t>& of_patch = all.of_open_patch;
  of_patch.assign(joined.patch_of_piece.size(), no_patch);
  auto patch = joined.patch_of_piece.begin();
  for (const OpenGroups* part : parts) {
    const uint32_t shift = members.size();
    members.insert(members.end(), part->groups.begin(), part->groups.end());
    for (const uint32_t group : part->of_open_patch) {
      uint32_t& known = of_patch[*patch++];
      if (known == no_patch) known = shift + group;
      sets.unite(known, shift + group);
    }
    for (auto [code, more] : part->rims) {
      for (GroupRun& run : more) run.member += shift;
      GroupRuns& runs = all.rims[code];
      near.unite_between(runs, more);
      const auto middle = runs.insert(runs.end(), more.begin(), more.end());
      std::ranges::inplace_merge(runs, middle, {}, &CellRun::row);
    }
  }
  of_patch.resize(joined.summary.open.size());
  return close_groups(std::move(members), sets, std::move(all), joined.summary.rect, job);
}

void write(Writer& out, const OpenGroups& open) {
  write_fields(out, open.groups);
  write_fields(out, open.of_open_patch);
  out.number(open.rims.size());
  for (const auto& [code, runs] : open.rims) {
    write_code(out, code);
    write_fields(out, runs);
  }
}

OpenGroups read_open_groups(Reader& in, const Summary& summary) {
  OpenGroups open;
  read_fields(in, open.groups);
  read_fields(in, open.of_open_patch);
  in.require(open.of_open_patch.size() == summary.open.size());
  for (const uint32_t group : open.of_open_patch) in.require(group < open.groups.size());
  for (size_t left = in.count(); left > 0 && in.ok(); --left) {
    GroupRuns& runs = open.rims[read_code(in)];
    read_fields(in, runs);
    std::pair<int32_t, int32_t> next;
    for (const GroupRun& run : runs) {
      in.require(run.member < open.groups.size() && run.col < run.end_col &&
                 std::pair(run.row, run.col) >= next && summary.rect.contains(rect_of(run)));
      next = {run.row, run.end_col};
    }
  }
  return open;
}

}  // namespace patchcensus
