// The census of a leaf whose measures need whole patches (measuring/measurer.h).
#include "census/descent.h"

namespace patchcensus {

namespace {

// The way down scouts the same cells again at each level, and small tiles make for many levels. It
// wants only the summaries of the parts, which no tiling changes, so it uses the usual tiles.
Job scouting_again(const Job& census) {
  Job job = census.for_scouting();
  job.tile.reset();
  return job;
}

}  // namespace

class Summarizer::SecondPass final : public Descent<PatchFacts> {
 public:
  explicit SecondPass(Summarizer& census)
      : Descent(census.source_, {.job = scouting_again(census.job_),
                                 .frame = census.frame_,
                                 .chunk = many_chunks(census.source_),
                                 .tile = census.tile_,
                                 .abandoned = census.hooks_.abandoned}),
        census_(census),
        scouts_(plan_.job.measure_set(source_.info())) {}

  std::vector<Summary> summaries;  // A stack.

 private:
  Result<std::vector<PatchFacts>> facts_of_closed(Halves halves, std::span<const Patch> closed,
                                                  Joined& joined) override {
    return scout_merge(scouts_, halves, closed, joined);
  }

  Result<bool> visit_uniform(Code code, const Rect& rect, const RimFacts& /*rim*/) override {
    if (code != no_data) return false;
    TRY_ASSIGN(summaries.emplace_back(), census_.summarize(rect));
    return true;
  }

  Result<> visit_tile(const Cells& cells, const Rect& tile, const RimFacts& rim) override {
    TRY_ASSIGN(summaries.emplace_back(), census_.label_tile(cells, tile, rim));
    if (census_.hooks_.progress) census_.hooks_.progress(tile.cell_count());
    return {};
  }

  Result<> visit_merge() override {
    TRY_ASSIGN(summaries.end()[-2], census_.join(summaries.end()[-2], summaries.back()));
    summaries.pop_back();
    return {};
  }

  Summarizer& census_;
  MeasureSet scouts_;
};

Result<Summary> Summarizer::summarize_leaf(const Rect& rect, std::vector<PatchFacts> rim) {
  if (!job_.measures.needs.whole_patches) return summarize(rect);
  SecondPass pass(*this);
  TRY(pass.descend(rect, std::move(rim)));
  return std::move(pass.summaries.back());
}

}  // namespace patchcensus
