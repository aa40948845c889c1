#include "analyses/focal/window_totals.h"

namespace patchcensus {
namespace {

EdgeFaces faces_of(const FocalSums& sums) {
  return {sums.count, sums.upright_faces, sums.ground_length};
}

void set_cells(const FocalSums& cells, Subject& subject) {
  subject.totals.cells = cells.count;
  subject.totals.spreads[area].sum = cells.size;
}

}  // namespace

WindowTotals::WindowTotals(const Inputs& inputs, Counts counts, std::vector<Code> codes)
    : counts_(counts),
      codes_(std::move(codes)),
      classes_(codes_.size()),
      pairs_(counts == Counts::pairs_of_classes ? codes_.size() * codes_.size() : 0),
      landscape_({}, inputs.job.size_metrics(inputs.map->info()), inputs.job.metric_options) {}

void WindowTotals::clear() {
  std::ranges::fill(classes_, OfClass{});
  std::ranges::fill(pairs_, FocalSums{});
}

const Landscape* WindowTotals::landscape() {
  present_.clear();
  for (size_t rank = 0; rank < classes_.size(); ++rank) {
    if (classes_[rank].cells.count > 0) present_.push_back(rank);
  }
  landscape_.classes.resize(present_.size());
  FocalSums all;
  for (size_t i = 0; i < present_.size(); ++i) {
    landscape_.classes[i].code = codes_[present_[i]];
    set_cells(classes_[present_[i]].cells, landscape_.classes[i]);
    all += classes_[present_[i]].cells;
  }
  set_cells(all, landscape_.whole);
  if (counts_ >= Counts::edges) set_edges();
  if (counts_ == Counts::pairs_of_classes) {
    if (present_.size() > max_paired_classes) return nullptr;
    set_pairs();
  }
  return &landscape_;
}

// The sides of a class's cells that face no other cell of the window are its boundary.
void WindowTotals::set_edges() {
  FocalSums all_unlike;
  FocalSums all_boundary;
  for (size_t i = 0; i < present_.size(); ++i) {
    const auto& [cells, like, unlike] = classes_[present_[i]];
    FocalSums boundary{4 * cells.count, 2 * cells.count, cells.ground_length};
    for (const FocalSums* inner : {&like, &like, &unlike}) boundary += -*inner;
    Subject& subject = landscape_.classes[i];
    subject.inner_edge = faces_of(unlike);
    subject.boundary = faces_of(boundary);
    subject.totals.faces = unlike.count + boundary.count;
    all_unlike += unlike;
    all_boundary += boundary;
  }
  Subject& whole = landscape_.whole;
  whole.inner_edge = {all_unlike.count / 2, all_unlike.upright_faces / 2,
                      all_unlike.ground_length / 2};
  whole.boundary = faces_of(all_boundary);
  whole.totals.faces = all_unlike.count + all_boundary.count;
}

void WindowTotals::set_pairs() {
  std::vector<Subject>& subjects = landscape_.classes;
  const auto& contrast = landscape_.options.contrast;
  landscape_.whole.contrast_m = 0;
  for (Subject& subject : subjects) {
    subject.neighbours.resize(subjects.size());
    subject.contrast_m = 0;
  }
  for (size_t i = 0; i < subjects.size(); ++i) {
    subjects[i].neighbours[i] = static_cast<double>(2 * classes_[present_[i]].like.count);
    for (size_t k = i + 1; k < subjects.size(); ++k) {
      const FocalSums& between = pairs_[present_[i] * codes_.size() + present_[k]];
      subjects[i].neighbours[k] = subjects[k].neighbours[i] = static_cast<double>(between.count);
      if (contrast.empty()) continue;
      const auto named = contrast.find({codes_[present_[i]], codes_[present_[k]]});
      const double weighted_m =
          (named == contrast.end() ? 1 : named->second) * landscape_.metres(faces_of(between));
      for (Subject* subject : {&subjects[i], &subjects[k], &landscape_.whole}) {
        subject->contrast_m += weighted_m;
      }
    }
  }
}

}  // namespace patchcensus
