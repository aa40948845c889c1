#include "paint/hand_down.h"

#include <algorithm>

#include "merge/merge.h"

namespace patchcensus {
namespace {

Result<> check_count(const RimLabels& rim, size_t open_patches, const Rect& rect) {
  if (rim.size() == open_patches) return {};
  return fail(Problem::failed,
              "The region {} has other patches than it had a moment ago; leave the map unchanged "
              "while it is labelled.",
              to_string(rect));
}

// In the order in which close_enclosed_patches numbers them.
std::vector<uint32_t> open_patches_of(const Summary& unclosed, const Frame& frame) {
  std::vector<bool> is_open(unclosed.open.size());
  std::vector<uint32_t> open;
  for (const Side side : all_sides) {
    if (!is_seam(side, unclosed.rect, frame)) continue;
    for (const RimRun& run : unclosed.rims[side]) {
      if (run.patch == no_patch || is_open[run.patch]) continue;
      is_open[run.patch] = true;
      open.push_back(run.patch);
    }
  }
  return open;
}

std::vector<double> labels_of(const std::vector<Patch>& patches, const LabelOfPatch& label_of) {
  std::vector<double> labels(patches.size());
  std::ranges::transform(patches, labels.begin(), label_of);
  return labels;
}

// The open patches of the whole landscape are those at the antimeridian, and they close there.
RimLabels labels_at_antimeridian(const Summary& whole, const Frame& frame,
                                 const LabelOfPatch& label_of) {
  Findings findings;
  RimLabels labels;
  for (const uint32_t patch : join_antimeridian(whole, frame, findings).patch_of_piece) {
    labels.push_back(label_of(findings.closed[patch]));
  }
  return labels;
}

struct RecordedMerge {
  Rect rect;
  size_t open_patches = 0;
  std::vector<double> labels_of_closed;
  std::vector<uint32_t> patch_of_piece;
  size_t pieces_of_first = 0;
};

RecordedMerge merge_top_two(std::vector<Summary>& stack, const Frame& frame,
                            const LabelOfPatch& label_of) {
  Findings findings;
  Summary& first = stack.end()[-2];
  Joined joined = join_pieces(first, stack.back(), frame, findings);
  RecordedMerge record{joined.summary.rect, joined.summary.open.size(),
                       labels_of(findings.closed, label_of), std::move(joined.patch_of_piece),
                       first.open.size()};
  first = std::move(joined.summary);
  stack.pop_back();
  return record;
}

Result<> split_top(std::vector<RimLabels>& stack, const RecordedMerge& merge) {
  TRY(check_count(stack.back(), merge.open_patches, merge.rect));
  std::vector<double> labels = std::move(stack.back());
  labels.insert(labels.end(), merge.labels_of_closed.begin(), merge.labels_of_closed.end());
  stack.back().clear();
  stack.emplace_back();
  for (size_t piece = 0; piece < merge.patch_of_piece.size(); ++piece) {
    RimLabels& half = stack.end()[piece < merge.pieces_of_first ? -2 : -1];
    half.push_back(labels[merge.patch_of_piece[piece]]);
  }
  return {};
}

}  // namespace

Result<std::vector<double>> labels_within(const Summary& unclosed, RimLabels rim,
                                          const Frame& frame, const LabelOfPatch& label_of) {
  if (unclosed.rect == frame.bounds) {
    Summary whole = unclosed;
    Findings unused;
    drop_outer_rims(whole, frame, unused);
    close_enclosed_patches(whole, unused);
    rim = labels_at_antimeridian(whole, frame, label_of);
  }
  const std::vector<uint32_t> open = open_patches_of(unclosed, frame);
  TRY(check_count(rim, open.size(), unclosed.rect));
  std::vector<double> labels = labels_of(unclosed.open, label_of);
  for (size_t i = 0; i < rim.size(); ++i) labels[open[i]] = rim[i];
  return labels;
}

Result<std::vector<RimLabels>> hand_down(RimLabels whole, std::vector<Summary> parts,
                                         const std::vector<uint32_t>& merges_after,
                                         const Frame& frame, const LabelOfPatch& label_of) {
  std::vector<RecordedMerge> merges;
  std::vector<Summary> rising;
  for (size_t i = 0; i < parts.size(); ++i) {
    rising.push_back(std::move(parts[i]));
    for (uint32_t left = merges_after[i]; left > 0; --left) {
      merges.push_back(merge_top_two(rising, frame, label_of));
    }
  }
  if (rising.back().rect == frame.bounds) {
    whole = labels_at_antimeridian(rising.back(), frame, label_of);
  }
  std::vector<RimLabels> of_parts(parts.size());
  std::vector<RimLabels> falling{std::move(whole)};
  for (size_t i = parts.size(); i-- > 0;) {
    for (uint32_t left = merges_after[i]; left > 0; --left) {
      TRY(split_top(falling, merges.back()));
      merges.pop_back();
    }
    of_parts[i] = std::move(falling.back());
    falling.pop_back();
  }
  return of_parts;
}

}  // namespace patchcensus
