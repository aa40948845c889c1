#include "analyses/regions/region_workload.h"

#include "analyses/census/census_workload.h"
#include "analyses/kept_tree.h"
#include "analyses/regions/across_borders.h"
#include "analyses/regions/region_attachments.h"
#include "analyses/tables/stored_sizes.h"
#include "base/memory_meter.h"
#include "census/absent_classes.h"
#include "census/landmarks.h"
#include "census/measured_map.h"
#include "census/region_job.h"
#include "grid/margin.h"
#include "merge/summary_bytes.h"
#include "metrics/totals_bytes.h"
#include "regions/region_warnings.h"

namespace patchcensus {
namespace {

// How many bytes of compressed entries a task may pass on without storing them. At this size the
// leaves of a large job store nothing, and its leads write one or two parts each.
constexpr size_t max_inline_answer_bytes = 128 << 10;

// The same for the whole job, whose inline entries go into the result's head.
constexpr size_t max_inline_head_bytes = 1 << 20;

// A thread's next leaves lie near its last, so it keeps a list of the placed polygons within this
// many cells.
constexpr int64_t nearby_cells = 16 * pack_side;

bool sums_across_borders(const Inputs& inputs) {
  return inputs.job.crosses_borders() && !inputs.job.measures.is_scouting &&
         !inputs.has_listed_patches;
}

// A lender's few plots span the country, and would otherwise take a task for each of its leaves.
// Requires: `set` outlives the work area.
void narrow_to_polygons(const RegionSet& set, WorkArea& work_area) {
  constexpr size_t most_polygons = 20'000;  // Each cut looks at all of them.
  constexpr uint64_t bounds_over_sparse_cells = 256;
  const std::vector<PlacedPolygon>& polygons = set.placed_polygons();
  if (polygons.size() > most_polygons) return;
  uint64_t cells = 0;
  for (const PlacedPolygon& each : polygons) cells += each.box.cell_count();
  work_area.is_sparse = cells <= work_area.bounds.cell_count() / bounds_over_sparse_cells;
  work_area.has_work_in = [&polygons](const Rect& rect) {
    return std::ranges::any_of(
        polygons, [&](const PlacedPolygon& each) { return !intersect(each.box, rect).empty(); });
  };
}

class RegionReducer final : public Reducer<RegionAnswer> {
 public:
  RegionReducer(const Inputs& inputs, const std::optional<MedianPass>& medians, LeafWatch& watch)
      : inputs_(inputs),
        medians_(medians),
        set_(*inputs.regions),
        output_(inputs, watch),
        entries_(inputs.entry_writer()),
        summarizer_(*inputs.map, inputs.job, set_,
                    inputs.sinks.entries ? inputs.sinks.entries
                                         : EntrySink([this](auto region, auto entry) {
                                             return entries_.add(region, std::move(entry));
                                           }),
                    output_.hooks(), medians ? &medians->searches() : nullptr) {}

  Result<RegionSummary> leaf(const Rect& rect) override {
    if (!block_.contains(rect)) {
      block_ = grown(rect, nearby_cells);
      in_block_ = summarizer_.placed_polygons_near(block_, set_.placed_polygons());
    }
    const auto near = summarizer_.placed_polygons_near(rect, in_block_);
    if (sums_across_borders(inputs_)) TRY(credit_sums(rect, near));
    TRY_ASSIGN(auto rims, scouted_facts(inputs_, rect));
    return summarizer_.summarize(rect, near, std::move(rims));
  }

  Result<RegionSummary> join(RegionSummary first, RegionSummary second) override {
    return summarizer_.join(std::move(first), std::move(second));
  }

  Result<> add(RegionAnswer other) override {
    output_.add(std::move(other.outputs));
    std::ranges::move(other.unsettled, std::back_inserter(unsettled_));
    return entries_.add(std::move(other.entries));
  }

  Result<RegionAnswer> take(RegionSummary summary) override {
    const bool is_whole = summary.rect == inputs_.bounds();
    RegionAnswer answer{.summary = std::move(summary), .unsettled = std::move(unsettled_)};
    std::ranges::move(summarizer_.take_unsettled(), std::back_inserter(answer.unsettled));
    for (OpenRegion& part : answer.summary.open) {
      if (medians_) medians_->thin_answer(part.totals);
      output_.note_open(part.summary.open);
    }
    summarizer_.drop_unreported(answer.summary);
    TRY_ASSIGN(answer.entries,
               entries_.finish(is_whole ? max_inline_head_bytes : max_inline_answer_bytes));
    TRY_ASSIGN(answer.outputs, output_.finish());
    return answer;
  }

  [[nodiscard]] uint64_t tiles_labeled() const override { return summarizer_.tiles_labeled(); }
  Result<> report_the_rest(const std::vector<Unsettled>& settled) {
    return summarizer_.report_the_rest(settled);
  }
  void credit_when_whole(const WholeSums& sums) { summarizer_.credit_when_whole(sums); }

  bool has_stored_sizes = false;

 private:
  // A query in parts has been given its sums, and a whole one finds them all at its first leaf.
  Result<> credit_sums(const Rect& rect, std::span<const PlacedPolygon> near) {
    const auto& abandoned = output_.hooks().abandoned;
    if (has_stored_sizes || !inputs_.is_query) {
      const auto sum = has_stored_sizes ? tables::sum_by_stored_sizes : sum_across_borders;
      TRY_ASSIGN(auto sums, sum(inputs_, rect, near, abandoned));
      summarizer_.credit(std::move(sums));
    } else if (inputs_.is_local && !sums_) {
      TRY_ASSIGN(sums_,
                 sum_by_landmarks(*inputs_.map, inputs_.job, set_, inputs_.landmarks, abandoned));
      credit_when_whole(*sums_);
    }
    return {};
  }

  const Inputs& inputs_;
  const std::optional<MedianPass>& medians_;
  const RegionSet& set_;
  TaskOutput output_;
  EntryWriter entries_;
  RegionSummarizer summarizer_;
  std::vector<Unsettled> unsettled_;  // Of other reducers.
  std::optional<WholeSums> sums_;
  Rect block_;
  std::vector<PlacedPolygon> in_block_;
};

class RegionCensus final : public Pass<RegionAnswer> {
 public:
  RegionCensus(Inputs inputs, std::optional<MedianPass> medians, WholeSums sums,
               tables::AnsweredRegions stored)
      : inputs_(medians ? medians->needed() : std::move(inputs)),
        all_regions_(stored.rest ? std::exchange(inputs_.regions, stored.rest) : inputs_.regions),
        set_(*inputs_.regions),
        medians_(std::move(medians)),
        sums_(std::move(sums)),
        from_tables_(std::move(stored.answered)),
        has_stored_sizes_(stored.has_whole_sizes) {}

  [[nodiscard]] WorkArea work_area(const PlanSettings& plan) const override {
    if (is_answered()) return tables::idle_work_area(bounds());
    WorkArea work_area = census_work_area(inputs_.map, bounds(), plan);
    work_area.weight =
        inputs_.job.uses_index() ? regions_over_fold : regions_without_index_over_fold;
    if (inputs_.job.measures.needs.cells) work_area.weight *= measures_over_cells;
    if (inputs_.is_query || !from_tables_.empty()) narrow_to_polygons(set_, work_area);
    return work_area;
  }

  [[nodiscard]] const char* activity() const override { return census_activity(inputs_.job); }
  [[nodiscard]] double share_of_the_rest() const override {
    return share_of_a_census(inputs_.job, medians_.has_value());
  }
  Result<> prepare(const std::vector<Part>& parts) const override {
    if (is_repeated()) return {};  // It finds the facts that the first pass has left.
    if (sums_across_borders(inputs_) && !inputs_.is_query) {
      TRY(hand_down_whole_areas(inputs_, parts));
    }
    return hand_down_scouted_facts(inputs_, parts);
  }

  Result<std::vector<std::string>> attachments(const std::vector<Part>& parts) const override {
    return polygons_for_parts(inputs_, parts);
  }

  [[nodiscard]] std::function<Result<>()> step_beside_the_parts() const override {
    if (inputs_.job.grid || is_scouting() || is_repeated()) return nullptr;
    return [this]() -> Result<> {
      TRY_ASSIGN(document_, document_without_regions(with_all_regions(inputs_)));
      return store_outlines(inputs_);
    };
  }

  // A fold serves only a region that covers its pack. The boxes are a cheap guess at that.
  [[nodiscard]] LocalCuts local_cuts(int /*threads*/) const override {
    if (is_answered()) {
      const Shape map = inputs_.map->info().shape;
      return {.bounds = bounds(), .grain = map, .leaf_cells = bounds().cell_count()};
    }
    std::vector<Rect> large_boxes;
    for (const PlacedPolygon& each : set_.placed_polygons()) {
      if (std::max(each.box.cols, each.box.rows) >= pack_side) large_boxes.push_back(each.box);
    }
    const Shape step = region_step(inputs_.map->chunk_shape());
    return {.bounds = bounds(),
            .grain = inputs_.map->chunk_shape(),
            .leaf_cells = static_cast<uint64_t>(step.cols * step.rows),
            .is_indexed = [this, boxes = std::move(large_boxes)](const Rect& rect) {
              const auto holds_it = [&](const Rect& box) { return box.contains(rect); };
              return is_folded_pack(inputs_, rect) && std::ranges::any_of(boxes, holds_it);
            }};
  }

 private:
  [[nodiscard]] Rect bounds() const override { return inputs_.bounds(); }
  [[nodiscard]] bool is_scouting() const { return inputs_.job.measures.is_scouting; }
  [[nodiscard]] bool is_repeated() const { return medians_ && !medians_->is_first(); }
  [[nodiscard]] bool keeps_summaries() const override { return is_scouting(); }
  [[nodiscard]] bool is_answered() const {
    return !from_tables_.empty() && set_.placed_polygons().empty();
  }
  [[nodiscard]] Inputs with_all_regions(Inputs inputs) const {
    inputs.regions = all_regions_;
    return inputs;
  }

  // Entries are stored too, but their order is the index's business and never shows in the result.
  [[nodiscard]] bool stores_while_merging() const override {
    return inputs_.job.has_tables() || keeps_summaries();
  }

  Result<> keep(const std::vector<Part>& parts,
                const std::vector<RegionSummary>& summaries) const override {
    std::vector<ByRegion<patchcensus::Summary>> kept(parts.size());
    for (size_t i = 0; i < parts.size(); ++i) {
      for (const OpenRegion& part : summaries[i].open) kept[i][part.region] = part.summary;
    }
    return scouted_tree(inputs_).keep(parts, kept);
  }

  std::unique_ptr<Reducer<RegionAnswer>> make_reducer(LeafWatch& watch) const override {
    auto reducer = std::make_unique<RegionReducer>(inputs_, medians_, watch);
    reducer->credit_when_whole(sums_);
    reducer->has_stored_sizes = has_stored_sizes_;
    return reducer;
  }

  [[nodiscard]] std::string encode(const RegionAnswer& answer) const override {
    return patchcensus::encode(answer, inputs_.measure_set());
  }

  Result<RegionAnswer> decode(const Rect& rect, std::string_view bytes) const override {
    TRY_ASSIGN(auto answer, decode_region_answer(bytes, rect, set_, inputs_.measure_set()));
    for (const OpenRegion& part : answer.summary.open) {
      if (medians_ && medians_->searches().in(part.region) == nullptr)
        return regions_lost_or_repeated();
    }
    return answer;
  }

  Result<Outcome> finish(RegionAnswer whole) const override {
    if (is_scouting()) return Outcome{.next_pass = after_scouting};
    Outcome outcome;
    TRY(inputs_.complete_tables(whole.outputs, outcome));
    HeldBack held{std::move(whole.unsettled), std::move(whole.entries)};
    if (medians_) {
      TRY_ASSIGN(outcome.next_pass, medians_->conclude(held));
      if (outcome.next_pass) return outcome;
    }
    held.landscapes.insert(held.landscapes.end(), from_tables_.begin(), from_tables_.end());
    const Inputs& asked = medians_ ? medians_->asked() : inputs_;
    LeafWatch unwatched;
    RegionReducer reducer(asked, medians_, unwatched);
    TRY(reducer.add({.entries = std::move(held.entries)}));
    TRY(reducer.report_the_rest(held.landscapes));
    TRY_ASSIGN(RegionAnswer all, reducer.take({bounds()}));
    if (!inputs_.sinks.entries && !all.entries.has_each_once(set_.size()))
      return regions_lost_or_repeated();
    outcome.entries = std::move(all.entries);
    TRY_ASSIGN(outcome.document,
               document_ ? *document_ : document_without_regions(with_all_regions(asked)));
    return outcome;
  }

  Inputs inputs_;  // Its regions lack the polygons of those that tables have answered.
  std::shared_ptr<const RegionSet> all_regions_;
  const RegionSet& set_;
  std::optional<MedianPass> medians_;
  WholeSums sums_;
  std::vector<Unsettled> from_tables_;
  bool has_stored_sizes_;
  mutable std::optional<Json> document_;  // A root makes it while the parts run.
};

// Each task makes its own squares of a grid, which is quicker than being sent them.
Result<RegionSet> regions_for(const TaskScope* scope, const Order& order, const Job& job,
                              const PackedMap& packed, Store& store) {
  const MapInfo& map = packed.info();
  const Rect window = job.frame(map).bounds;
  if (job.grid) {
    const bool is_part = scope != nullptr && order.form != OrderForm::whole_query;
    return grid_of(job, as_measured_by(job, map), is_part ? scope->rect : window);
  }
  if (scope != nullptr)
    return attached_regions(scope->attachment, window, store, order.output_folder);
  TRY_ASSIGN(RegionSet set, packed.is_transposed()
                                ? fetch_transposed_region_set(store, order.regions_key, map, window)
                                : fetch_region_set(store, order.regions_key, window));
  TRY(check_none_goes_the_long_way(set));
  return with_buffers_measured_on(as_measured_by(job, map), window, std::move(set));
}

// An open region reaches into `rect` and beyond it, and is listed once.
void read_open_regions(Reader& in, const RegionSet& set, const MeasureSet& measures,
                       RegionSummary& summary) {
  for (size_t left = in.count(); left > 0 && in.ok(); --left) {
    OpenRegion part{static_cast<uint32_t>(in.number_up_to(set.size() - 1))};
    if (!in.require(set.holds(part.region))) return;
    const Rect& box = set.box_of(part.region);
    part.summary = read_summary(in, Job().frame(measures.context().map, box), measures);
    part.totals = read_totals(in, part.summary.rect);
    part.cells_inside = in.number_up_to(part.summary.rect.cell_count());
    in.require(in.ok() && (summary.open.empty() || summary.open.back().region < part.region) &&
               part.summary.rect == intersect(summary.rect, box) && !summary.rect.contains(box) &&
               is_conserved(part.summary, part.totals));
    summary.open.push_back(std::move(part));
  }
}

}  // namespace

std::string encode(const RegionAnswer& answer, const MeasureSet& measures) {
  Writer out;
  write(out, answer.summary.rect);
  out.number(answer.summary.open.size());
  for (const OpenRegion& part : answer.summary.open) {
    out.number(part.region);
    write(out, part.summary, measures);
    write(out, part.totals, part.summary.rect);
    out.number(part.cells_inside);
  }
  write(out, answer.entries);
  write(out, answer.outputs);
  write(out, answer.unsettled);
  return out.take();
}

Result<RegionAnswer> decode_region_answer(std::string_view bytes, const Rect& rect,
                                          const RegionSet& set, const MeasureSet& measures) {
  Reader in(bytes);
  RegionAnswer answer{{rect}};
  in.require(read_rect(in) == rect);
  read_open_regions(in, set, measures, answer.summary);
  answer.entries = read_region_entries(in);
  answer.entries.for_each_entry([&](const EntryInfo& entry) {
    in.require(set.holds(entry.region) && !set.box_of(entry.region).empty() &&
               rect.contains(set.box_of(entry.region)));
  });
  answer.outputs = read_output_parts(in);
  answer.unsettled = read_unsettled(in);
  for (const Unsettled& each : answer.unsettled) {
    in.require(set.holds(each.region) && set.box_of(each.region) == each.box &&
               rect.contains(each.box));
  }
  if (in.finished()) return answer;
  return fail(Problem::failed,
              "The regions in the rectangle {} do not add up; please report this as a bug.",
              to_string(rect));
}

Result<std::shared_ptr<const RegionSet>> load_regions(const Order& order, const TaskScope* scope,
                                                      std::shared_ptr<const RegionSet> kept,
                                                      const Job& job, const PackedMap& map,
                                                      Store& store) {
  if (!kept) {
    TRY_ASSIGN(RegionSet set, regions_for(scope, order, job, map, store));
    kept = std::make_shared<const RegionSet>(std::move(set));
  }
  TRY(scope != nullptr ? check_memory_limit()
                       : check_largest_result(*kept, job, map.manifest().classes));
  return kept;
}

Result<std::vector<std::string>> polygons_for_parts(const Inputs& inputs,
                                                    const std::vector<Part>& parts) {
  if (inputs.job.grid) return {};
  const MapInfo& map = inputs.map->info();
  const Frame frame = inputs.job.frame(map, map.rect());
  if (inputs.is_query) return attach_regions(*inputs.regions, frame, parts);
  return attach_regions(*inputs.regions, frame, parts, attachment_budget(*inputs.regions, parts),
                        *inputs.store, inputs.folder);
}

// Layers on one grid share their polygons.
Result<> store_outlines(const Inputs& inputs) {
  if (inputs.is_query) return {};
  const bool is_first_layer = inputs.scratch == inputs.folder;
  if (!is_first_layer &&
      check_slices_are_present(*inputs.store, key_of_copy(inputs.regions_key, inputs.folder)))
    return {};
  return copy_region_set(*inputs.store, inputs.regions_key, inputs.folder);
}

void add_warnings_and_run_of_regions(const Inputs& inputs, Json& result) {
  const MapInfo& map = inputs.map->info();
  if (!inputs.job.grid) add_warnings(warnings_about(*inputs.regions, map), result);
  add_skipped_regions(*inputs.regions, result);
  add_warnings_and_run(result, inputs.job, map);
  if (inputs.job.grid) result["run"]["grid"] = describe_grid(inputs.job, map);
}

Result<Json> document_without_regions(const Inputs& inputs) {
  Json document = RegionReporter(inputs.job, inputs.map->info(), inputs.regions->size()).rest();
  if (!inputs.job.grid) add_warnings(warnings_about(*inputs.regions, inputs.map->info()), document);
  add_skipped_regions(*inputs.regions, document);
  TRY_ASSIGN(const auto absent, inputs.absent_classes());
  add_warnings(warnings_about_classes(inputs.job, inputs.map->info(), absent, nullptr), document);
  return document;
}

std::shared_ptr<const LocalWorkload> regions_pass(Inputs inputs, std::optional<MedianPass> medians,
                                                  WholeSums sums, tables::AnsweredRegions stored) {
  return std::make_shared<RegionCensus>(std::move(inputs), std::move(medians), std::move(sums),
                                        std::move(stored));
}

}  // namespace patchcensus
