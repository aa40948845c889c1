#include "index/label_fold.h"

#include <numeric>

#include "grid/disjoint_sets.h"
#include "index/prepared_sums.h"

// Highway compiles this file once for each instruction set, and picks one at run time.
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "index/label_fold.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "index/columns-inl.h"

HWY_BEFORE_NAMESPACE();
namespace patchcensus::HWY_NAMESPACE {
namespace {

using namespace fold;

// So many unpacked records stay in a core's own cache.
constexpr size_t batch_size = 4096;

// The hubs of one pack under one job. Keeps its memory from pack to pack.
class Hubs {
 public:
  // Leaves each patch's sums at its lowest hub, and makes gaps of the other hubs.
  [[nodiscard]] bool unite(const LoadedFold& fold, const std::optional<SizeEstimate>& estimate) {
    if (!unpack_hubs(fold, estimate)) return false;
    patches_.reset(hubs_.size);
    if (!in_batches(fold, Kind::links, links_, [&] { return follow_links(); }) ||
        !in_batches(fold, Kind::terms, terms_, [&] { return add_terms(estimate); }) ||
        !in_batches(fold, Kind::firsts, firsts_, [&] { return take_firsts(); })) {
      return false;
    }
    add_up_patches(fold.on_ground);
    return hubs_.are_possible_patches();
  }

  // Moves the patches that reach the rim into the summary, in the order in which it meets them.
  [[nodiscard]] bool open_rim_patches(const LoadedFold& fold, Summary& summary) {
    patch_of_root_.assign(hubs_.size, no_patch);
    PatchBatch batch = hubs_.batch(0, place_of(summary.rect.col, summary.rect.row), fold.on_ground);
    const auto open_patch_of = [&](uint32_t hub) HWY_ATTR {
      const uint32_t root = patches_.parent(hub);
      if (hubs_.cells[root] != 0 && code_of_hub_[hub] != no_data) {
        patch_of_root_[root] = static_cast<uint32_t>(summary.open.size());
        batch.code = code_of_hub_[hub];
        summary.open.push_back(batch.at(root));
        hubs_.cells[root] = 0;
      }
      return patch_of_root_[root];
    };
    size_t run = 0;
    for (const Side side : all_sides) {
      int64_t length = 0;
      summary.rims[side].reserve(fold.rim_runs[side]);
      for (const size_t end = run + fold.rim_runs[side]; run < end; ++run) {
        if (rim_.a[run] == 0) return false;
        extend(summary.rims[side],
               {rim_.a[run], rim_.b[run] == 0 ? no_patch : open_patch_of(rim_.b[run] - 1)});
        length += rim_.a[run];
      }
      if (length != length_of(side, summary.rect)) return false;
    }
    return true;
  }

  [[nodiscard]] const RowColumns& rows() const { return hubs_; }

 private:
  bool unpack_hubs(const LoadedFold& fold, const std::optional<SizeEstimate>& estimate) {
    hubs_.size = rim_.size = 0;
    code_of_hub_.clear();
    for (const auto& [group, offset] : fold.groups) {
      if (group.kind == Kind::rim) rim_.add(group, &fold.bytes[offset]);
      if (group.kind != Kind::hubs) continue;
      if (fold.leaves_out(group)) {
        hubs_.add_gaps(group.count, fold.on_ground);
      } else {
        hubs_.add(group, &fold.bytes[offset], fold.on_ground);
        if (estimate) hubs_.add_estimates(*estimate, code_of_hub_.size());
      }
      code_of_hub_.resize(hubs_.size, fold.code_of_class[first_class_of(group.in)]);
    }
    return are_below(rim_.b, rim_.size, hubs_.size + 1) &&
           rim_.size == std::reduce(fold.rim_runs.begin(), fold.rim_runs.end());
  }

  // Unpacks the records of one kind, and calls `use` whenever `columns` hold enough of them.
  template <class Columns>
  bool in_batches(const LoadedFold& fold, Kind kind, Columns& columns, auto use) {
    columns.size = 0;
    for (const auto& [group, offset] : fold.groups) {
      if (group.kind != kind) continue;
      if constexpr (std::is_same_v<Columns, PairColumns>) {
        columns.add(group, &fold.bytes[offset]);
      } else {
        columns.template add</*Signed=*/true>(group, &fold.bytes[offset], fold.on_ground);
      }
      if (columns.size < batch_size) continue;
      if (!use()) return false;
      columns.size = 0;
    }
    return use();
  }

  [[nodiscard]] bool are_hubs(const std::vector<uint32_t>& column, size_t count) const {
    return are_below(column, count, hubs_.size);
  }

  // Links from the four quarters of the list seldom meet, so they are looked up side by side.
  bool follow_links() {
    if (!are_hubs(links_.a, links_.size) || !are_hubs(links_.b, links_.size)) return false;
    const uint32_t* const a = links_.a.data();
    const uint32_t* const b = links_.b.data();
    const auto look_up = [&](size_t i) { return patches_.look_up(a[i], b[i]); };
    const size_t quarter = links_.size / 4;
    for (size_t i = 0; i < quarter; ++i) {
      const DisjointSets::Pair first = look_up(i);
      const DisjointSets::Pair second = look_up(quarter + i);
      const DisjointSets::Pair third = look_up(2 * quarter + i);
      const DisjointSets::Pair fourth = look_up(3 * quarter + i);
      patches_.unite(first);
      patches_.unite(second);
      patches_.unite(third);
      patches_.unite(fourth);
    }
    for (size_t i = 4 * quarter; i < links_.size; ++i) patches_.unite(look_up(i));
    return true;
  }

  // Requires: the hubs still have their own first cells, from which the estimates were made.
  bool add_terms(const std::optional<SizeEstimate>& estimate) {
    if (!are_hubs(terms_.key, terms_.size)) return false;
    if (estimate) terms_.add_estimates(*estimate, 0, [&](uint32_t hub) { return hubs_.key[hub]; });
    uint32_t* const cells = hubs_.cells.data();
    uint32_t* const half_faces = hubs_.half_faces.data();
    uint32_t* const half_upright_faces = hubs_.half_upright_faces.data();
    for (size_t i = 0, count = terms_.size; i < count; ++i) {
      const uint32_t hub = terms_.key[i];
      cells[hub] += terms_.cells[i];
      half_faces[hub] += terms_.half_faces[i];
      half_upright_faces[hub] += terms_.half_upright_faces[i];
    }
    for (size_t i = 0, count = estimate ? terms_.size : 0; i < count; ++i) {
      hubs_.area[terms_.key[i]] += terms_.area[i];
      hubs_.length[terms_.key[i]] += terms_.length[i];
    }
    return true;
  }

  bool take_firsts() {
    if (!are_hubs(firsts_.a, firsts_.size)) return false;
    uint32_t* const first = hubs_.key.data();
    for (size_t i = 0, count = firsts_.size; i < count; ++i) {
      first[firsts_.a[i]] = std::min(first[firsts_.a[i]], firsts_.b[i]);
    }
    return true;
  }

  // The hubs that are no roots are listed first, without a branch.
  void add_up_patches(bool on_ground) {
    uint32_t* const parent = patches_.parents();
    make_room(absorbed_, hubs_.size + 1);
    size_t count = 0;
    for (uint32_t hub = 0, size = hubs_.size; hub < size; ++hub) {
      absorbed_[count] = hub;
      count += parent[hub] != hub ? 1 : 0;
    }
    for (const uint32_t hub : std::span(absorbed_.data(), count)) {
      // A hub's parent comes before it, and so is a root or has just been pointed at one.
      const uint32_t root = parent[hub] = parent[parent[hub]];
      hubs_.key[root] = std::min(hubs_.key[root], hubs_.key[hub]);
      hubs_.cells[root] += std::exchange(hubs_.cells[hub], 0);
      hubs_.half_faces[root] += hubs_.half_faces[hub];
      hubs_.half_upright_faces[root] += hubs_.half_upright_faces[hub];
      if (!on_ground) continue;
      hubs_.area[root] += hubs_.area[hub];
      hubs_.length[root] += hubs_.length[hub];
    }
  }

  RowColumns hubs_, terms_;
  PairColumns firsts_, links_, rim_;
  std::vector<Code> code_of_hub_;
  DisjointSets patches_;
  std::vector<uint32_t> absorbed_;
  std::vector<uint32_t> patch_of_root_;
};

// The sum of digest_of, with a loop for each of its rounds. As one long chain, its multiplications
// would wait for each other.
uint64_t sum_digests(const PatchBatch& whole) {
  uint64_t digest = 0;
  alignas(64) uint64_t mixed[512];
  for (size_t at = 0; at < whole.size; at += std::size(mixed)) {
    const PatchBatch batch = whole.from(at, std::size(mixed));
    const auto code = static_cast<uint64_t>(batch.code);
    for (size_t i = 0; i < batch.size; ++i) mixed[i] = digest_round(batch.place_at(i));
    for (size_t i = 0; i < batch.size; ++i) mixed[i] = digest_round(mixed[i] + batch.cells[i]);
    for (size_t i = 0; i < batch.size; ++i) {
      digest += digest_round(mixed[i] + (uint64_t{batch.half_faces[i]} << 17) + code);
    }
  }
  return digest;
}

// Hands over the closed patches, and the hubs that are left, in batches that stay in the cache.
// Groups lie in the order of their first classes, so those of one code come in long stretches.
bool hand_over(const LoadedFold& fold, const std::optional<SizeEstimate>& estimate,
               const RowColumns& hubs, Place origin, const BatchSink& enclosed,
               const SumsSink& take_sums) {
  thread_local RowColumns closed;
  thread_local RowColumns summed;  // Only for the digest, which depends on the job's codes.
  closed.size = summed.size = 0;
  size_t roots = 0;  // The first of `closed` are hubs, whose sizes are whole already.
  ClassTotals sums;
  Code code = no_data;
  const auto flush = [&]() HWY_ATTR {
    if (!closed.are_possible_patches()) return false;
    if (estimate) closed.add_estimates(*estimate, std::exchange(roots, 0));
    if (closed.size > 0) enclosed(closed.batch(code, origin, fold.on_ground));
    if (summed.size > 0) {
      take_sums(code, std::exchange(sums, {}), sum_digests(summed.batch(code, origin, false)));
    }
    closed.size = summed.size = 0;
    return true;
  };
  size_t hub = 0;
  for (const auto& [group, offset] : fold.groups) {
    if (has_pairs(group.kind) || group.kind == Kind::terms) continue;
    const Code own = fold.code_of_class[first_class_of(group.in)];
    if ((own != code || closed.size + summed.size > batch_size) && !flush()) return false;
    code = own;
    const char* const in = &fold.bytes[fold.leaves_out(group) ? 0 : offset];
    if (group.kind == Kind::hubs) {
      if (code != no_data && !fold.has_totals_for(group))
        closed.add_from(hubs, hub, group.count, fold.on_ground);
      roots = closed.size;
      hub += group.count;
    } else if (code == no_data) {
      return false;
    } else if (group.kind == Kind::totals) {
      const auto prepared = stored_at<PreparedTotals>(in, 0);
      const auto totals = prepared.unpacked(code, origin);
      if (!totals) return false;
      take_sums(code, *totals, prepared.digest);
    } else if (group.kind == Kind::sums) {
      if (!stored_at<PreparedSums>(in, 0).add_to(sums)) return false;
    } else if (group.kind == Kind::summed && fold.takes_sums) {
      summed.add(group, in, false);
    } else {
      closed.add(group, in, fold.on_ground, fold.merged_with[std::countr_zero(group.in | rare)]);
    }
  }
  return flush();
}

}  // namespace

bool label_fold_on_target(const LoadedFold& fold, const Ground* ground, const BatchSink& enclosed,
                          const SumsSink& summed, Summary& summary) {
  std::optional<SizeEstimate> estimate;
  if (ground != nullptr) estimate.emplace(*ground, summary.rect);
  thread_local Hubs hubs;
  const Place origin = place_of(summary.rect.col, summary.rect.row);
  return hubs.unite(fold, estimate) && hubs.open_rim_patches(fold, summary) &&
         (!enclosed || hand_over(fold, estimate, hubs.rows(), origin, enclosed, summed));
}

}  // namespace patchcensus::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace patchcensus {

HWY_EXPORT(label_fold_on_target);  // NOLINT(readability-identifier-naming)

std::optional<Summary> label_fold(const LoadedFold& fold, const Rect& rect, const Frame& frame,
                                  Findings& findings, const BatchSink& enclosed,
                                  const SumsSink& summed) {
  Summary summary{.rect = rect};
  if (fold.on_ground != (frame.ground != nullptr) ||
      !HWY_DYNAMIC_DISPATCH(label_fold_on_target)(fold, frame.ground, enclosed, summed, summary)) {
    return std::nullopt;
  }
  findings.edges.insert(findings.edges.end(), fold.edges.begin(), fold.edges.end());
  findings.no_data_cells += fold.no_data_cells;
  drop_outer_rims(summary, frame, findings);
  const auto has_seam = [&](Side side) { return is_seam(side, rect, frame); };
  if (!std::ranges::all_of(all_sides, has_seam)) close_enclosed_patches(summary, findings);
  return summary;
}

}  // namespace patchcensus
#endif
