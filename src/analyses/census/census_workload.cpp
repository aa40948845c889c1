#include "analyses/census/census_workload.h"

#include "analyses/even_shards.h"
#include "analyses/kept_tree.h"
#include "census/report.h"
#include "merge/summary_bytes.h"
#include "metrics/totals_bytes.h"

namespace patchcensus {
namespace {

// One machine keeps the summary of every leaf for a second pass. Their rims then come to 32 times
// the map's own.
constexpr uint64_t most_kept_leaves = 1024;

// Typical land costs about 1. All jobs share the shards, so this mixes two measured times, 3 to 2.
// Labeling cells follows their bytes: a city takes twice as long as farmland, and a desert half as
// long. A habitat job from the fold follows the patches, and more steeply where they are dense: a
// city takes ten times as long, and a desert an eighth.
double cost_of_pack(const PackEntry& pack) {
  if (pack.uniform) return 1e-3;
  const double megabytes = static_cast<double>(pack.size_bytes) / 1e6;
  const double patches = std::min(static_cast<double>(pack.estimated_patches) / 100'000, 3.0);
  return 0.24 + 0.22 * megabytes + 1.45 * patches + patches * patches;
}

tl::unexpected<Error> not_conserved(const Rect& rect) {
  return fail(Problem::failed,
              "The cells or faces of the region {} do not add up; please report this as a bug.",
              to_string(rect));
}

class CensusReducer final : public Reducer<CensusAnswer> {
 public:
  CensusReducer(const Inputs& inputs, const std::optional<MedianPass>& medians, LeafWatch& watch)
      : inputs_(inputs),
        medians_(medians),
        search_(medians ? medians->searches().in(0) : nullptr),
        output_(inputs, watch),
        summarizer_(*inputs.map, inputs.job, hooks(), search_) {}

  Result<Summary> leaf(const Rect& rect) override {
    TRY_ASSIGN(auto rim, scouted_facts(inputs_, rect));
    return summarizer_.summarize_leaf(rect, std::move(rim[0]));
  }
  Result<Summary> join(Summary first, Summary second) override {
    return summarizer_.join(first, second);
  }
  Result<Summary> finish(const Summary& whole) { return summarizer_.finish(whole); }

  Result<> add(CensusAnswer other) override {
    add_totals(other.totals);
    output_.add(std::move(other.outputs));
    return {};
  }

  Result<CensusAnswer> take(Summary summary) override {
    add_totals(summarizer_.take_totals());
    if (medians_) medians_->thin_answer(totals_);
    CensusAnswer answer{std::move(summary), std::move(totals_)};
    if (answer.totals.classes.size() > max_classes) return too_many_classes();
    TRY_ASSIGN(answer.outputs, output_.finish());
    return answer;
  }

  [[nodiscard]] uint64_t tiles_labeled() const override { return summarizer_.tiles_labeled(); }

 private:
  void add_totals(const Totals& more) {
    totals_ += more;
    if (search_ != nullptr) limit_memory(totals_.values, *search_);
  }

  [[nodiscard]] CensusHooks hooks() const {
    static const std::string no_region;
    CensusHooks hooks = output_.hooks().of_region(no_region);
    hooks.progress = output_.hooks().progress;
    return hooks;
  }

  const Inputs& inputs_;
  const std::optional<MedianPass>& medians_;
  const MedianSearch* search_;
  TaskOutput output_;
  Summarizer summarizer_;
  Totals totals_;
};

}  // namespace

CensusPass::CensusPass(Inputs inputs, std::optional<MedianPass> medians)
    : inputs_(medians ? medians->needed() : std::move(inputs)),
      frame_(inputs_.frame()),
      medians_(std::move(medians)) {}

// Later passes for medians find the facts that the first has left.
Result<> CensusPass::prepare(const std::vector<Part>& parts) const {
  return inputs_.has_listed_patches ? Result<>() : hand_down_scouted_facts(inputs_, parts);
}

Result<> CensusPass::keep(const std::vector<Part>& parts,
                          const std::vector<Summary>& summaries) const {
  return scouted_tree(inputs_).keep(parts, as_one_landscape(summaries));
}

WorkArea CensusPass::work_area(const PlanSettings& plan) const {
  WorkArea work_area = census_work_area(inputs_.map, frame_.bounds, plan);
  if (!inputs_.job.uses_index()) work_area.weight = cells_over_fold;
  if (inputs_.job.measures.needs.cells) work_area.weight *= measures_over_cells;
  work_area.has_costly_merges = inputs_.job.measures.needs.cells;
  return work_area;
}

LocalCuts CensusPass::local_cuts(int /*threads*/) const {
  const uint64_t least_cells =
      inputs_.job.measures.has_two_passes() ? frame_.bounds.cell_count() / most_kept_leaves : 0;
  return {.bounds = frame_.bounds,
          .grain = inputs_.map->chunk_shape(),
          .leaf_cells = std::max<uint64_t>(pack_side * pack_side, least_cells),
          .is_indexed = [this](const Rect& rect) { return is_folded_pack(inputs_, rect); }};
}

std::unique_ptr<Reducer<CensusAnswer>> CensusPass::make_reducer(LeafWatch& watch) const {
  return std::make_unique<CensusReducer>(inputs_, medians_, watch);
}

std::string CensusPass::encode(const CensusAnswer& answer) const {
  Writer out;
  write(out, answer.summary, inputs_.measure_set());
  write(out, answer.totals, answer.summary.rect);
  write(out, answer.outputs);
  return out.take();
}

Result<CensusAnswer> CensusPass::decode(const Rect& rect, std::string_view bytes) const {
  Reader in(bytes);
  CensusAnswer answer{.summary = read_summary(in, frame_, inputs_.measure_set())};
  answer.totals = read_totals(in, answer.summary.rect);
  answer.outputs = read_output_parts(in);
  if (!in.finished() || !is_conserved(answer.summary, answer.totals)) return not_conserved(rect);
  if (answer.summary.rect == rect) return answer;
  return fail(Problem::failed, "A worker asked for the region {} answered for another.",
              to_string(rect));
}

Result<CensusAnswer> CensusPass::close_all(CensusAnswer whole) const {
  LeafWatch unwatched;
  CensusReducer reducer(inputs_, medians_, unwatched);
  TRY_ASSIGN(Summary closed, reducer.finish(whole.summary));
  TRY(reducer.add(std::move(whole)));
  TRY_ASSIGN(CensusAnswer all, reducer.take(std::move(closed)));
  if (!all.summary.open.empty() || all.summary.measured || !is_conserved(all.summary, all.totals)) {
    return not_conserved(frame_.bounds);
  }
  return all;
}

Result<Outcome> CensusPass::finish(CensusAnswer whole) const {
  if (inputs_.job.measures.is_scouting) return Outcome{.next_pass = after_scouting};
  TRY_ASSIGN(CensusAnswer all, close_all(std::move(whole)));
  Outcome outcome;
  TRY(inputs_.complete_tables(all.outputs, outcome));
  if (medians_) {
    TRY(narrow(*medians_->searches().in(0), all.totals));
    HeldBack held{{{.box = frame_.bounds, .totals = std::move(all.totals)}}};
    TRY_ASSIGN(outcome.next_pass, medians_->conclude(held));
    if (outcome.next_pass) return outcome;
    all.totals = std::move(held.landscapes.front().totals);
  }
  TRY_ASSIGN(
      outcome.document,
      document_of_census(inputs_, medians_ ? medians_->asked().job : inputs_.job, all.totals));
  return outcome;
}

Result<Json> document_of_census(const Inputs& inputs, const Job& job, const Totals& totals) {
  TRY_ASSIGN(const auto absent, inputs.absent_classes());
  if (!inputs.sinks.numbers) return report(totals, job, inputs.map->info(), absent);
  auto [numbers, rest] = report_in_halves(totals, job, inputs.map->info(), absent);
  inputs.sinks.numbers(std::move(numbers));
  return std::move(rest);
}

// Noise has too many patches to get a fold. A city has a quarter as many. A year of a history has
// no packs.
bool is_folded_pack(const Inputs& inputs, const Rect& rect) {
  const PackedMap* const map = inputs.map->imported();
  if (map == nullptr || inputs.map->index() == nullptr || !inputs.job.uses_index()) return false;
  const PackGrid grid = map->manifest().grid();
  const size_t pack = grid.index_at(rect.col, rect.row);
  return rect == grid.rect_of(pack) && pack < map->manifest().packs.size() &&
         map->manifest().packs[pack].estimated_patches <= rect.cell_count() / 20;
}

WorkArea census_work_area(const std::shared_ptr<const CellSource>& source, const Rect& bounds,
                          const PlanSettings& plan) {
  const std::shared_ptr<const PackedMap> map(source, source->imported());
  CHECK(map != nullptr, "only an imported map has shards");
  const PackGrid grid = map->manifest().grid();
  WorkArea area = even_work_area(map->info().rect(), grain_of_shards(plan), [=](const Rect& rect) {
    return map->manifest().packs[grid.index_at(rect.col, rect.row)].is_gap;
  });
  area.bounds = bounds;
  area.needs_cache = map->is_remote();
  const auto cost_of = [map, grid](const Rect& rect) {
    const size_t index = grid.index_at(rect.col, rect.row);
    return cost_of_pack(map->manifest().packs[index]) * static_cast<double>(rect.cell_count()) /
           static_cast<double>(grid.rect_of(index).cell_count());
  };
  if (grid.count() < least_packs_of_a_planet ||
      (plan.cuts_by_cost && map->stored_packs() < least_packs_of_a_planet)) {
    if (plan.cuts_by_cost) area.even_cost_of_a_cell = 0;
    area.cost_of = cost_of;
    return area;
  }
  // In degrees, a habitat job takes 35 times as long in solid city as in farmland, and the mixed
  // cost is 6.6 times. Leaves can follow the worst job, since a few more of them cost little.
  area.true_cost_of = [cost_of](const Rect& rect) {
    return cost_of(rect) * std::max(cost_of(rect), 1.0);
  };
  return area;
}

Result<Totals> run_census(const CellSource& source, const Job& job, int threads,
                          const CensusHooks& hooks) {
  TRY(check_job(job, source.info()));
  Inputs inputs{.job = job, .map = borrowed(source)};
  if (hooks.patches) inputs.sinks.patches = [&](auto&, auto some) { return hooks.patches(some); };
  if (hooks.batches) inputs.sinks.batches = [&](auto&, auto& some) { return hooks.batches(some); };
  const CensusPass pass(std::move(inputs), std::nullopt);
  LeafWatch watch{.on_progress = hooks.progress};
  TRY_ASSIGN(CensusAnswer whole, pass.reduce_locally(threads, watch));
  TRY_ASSIGN(CensusAnswer all, pass.close_all(std::move(whole)));
  return std::move(all.totals);
}

}  // namespace patchcensus
