#include "cluster/census_workload.h"

#include "census/report.h"
#include "census/surveyor.h"
#include "cluster/labels_workload.h"
#include "cluster/merge_parts.h"
#include "cluster/table_writer.h"
#include "grid/paste.h"
#include "merge/summary_bytes.h"
#include "metrics/totals_bytes.h"

namespace patchcensus {
namespace {

// How much longer labeling a pack's cells takes than reading its graph.
constexpr double cells_over_graph = 20;

// Typical land has a graph of 2 MB. A pack without one is close to noise, and slow to label.
double cost_of_pack(const PackEntry& pack) {
  if (pack.uniform) return 1e-3;
  if (pack.graph) return 0.02 + static_cast<double>(pack.graph->size_bytes) / 2e6;
  return 100;
}

class Census final : public Workload {
 public:
  Census(Job job, std::string output_folder, std::shared_ptr<const PackedMap> map,
         std::shared_ptr<Store> store)
      : job_(std::move(job)),
        output_folder_(std::move(output_folder)),
        map_(std::move(map)),
        store_(std::move(store)),
        bounds_(job_.frame(map_->info()).bounds) {}

  [[nodiscard]] Territory territory(const PlanSettings& plan) const override {
    Territory territory = census_territory(map_, bounds_, plan);
    if (job_.uses_graphs()) {
      territory.needs_cache = !store_->file_of(manifest_name);
      return territory;
    }
    territory.cost_of = [by_graph = territory.cost_of](const Rect& rect) {
      return cells_over_graph * by_graph(rect);
    };
    return territory;
  }

  Result<Product> run_leaf(const Rect& rect, LeafWatch& watch) const override {
    return produce({.progress = [&](uint64_t cells) { watch.cells_done += cells; },
                    .abandoned = [&] { return watch.abandoned.load(); }},
                   [&](Surveyor& surveyor) -> Result<CensusAnswer> {
                     TRY_ASSIGN(Summary summary, surveyor.survey(rect));
                     return CensusAnswer{std::move(summary)};
                   });
  }

  Result<Product> combine(const std::vector<Part>& parts,
                          const std::vector<std::string>& answers) const override {
    return produce({}, [&](Surveyor& surveyor) -> Result<CensusAnswer> {
      CensusAnswer all;
      const auto summary_of = [&](size_t i) -> Result<Summary> {
        TRY_ASSIGN(auto one, decode_for(intersect(parts[i].branch.rect, bounds_), answers[i]));
        all.totals += one.totals;
        all.table.insert(all.table.end(), one.table.begin(), one.table.end());
        return std::move(one.summary);
      };
      TRY_ASSIGN(all.summary, merge_parts<Summary>(parts, summary_of,
                                                   std::bind_front(&Surveyor::join, &surveyor)));
      return all;
    });
  }

  [[nodiscard]] bool has_cached(const Rect& rect) const override {
    return map_->has_cached(map_->manifest().grid().touching(rect));
  }

  [[nodiscard]] bool warm(uint32_t pool, const PlanSettings& plan,
                          const LeafWatch& watch) const override {
    std::vector<size_t> packs;
    for (const Rect& leaf : leaves_of_pool(pool, census_territory(map_, bounds_, plan), plan)) {
      std::ranges::copy(map_->manifest().grid().touching(leaf), std::back_inserter(packs));
    }
    return map_->prefetch(packs, watch.abandoned);
  }

  Result<Outcome> conclude(const std::string& answer) const override {
    TRY_ASSIGN(auto whole, decode_for(bounds_, answer));
    return Outcome{report(whole.totals, job_, map_->info()), std::move(whole.table)};
  }

 private:
  // Completes the answer of `step` with whatever its surveyor closed.
  Result<Product> produce(SurveyHooks hooks,
                          const std::function<Result<CensusAnswer>(Surveyor&)>& step) const {
    TableWriter table(*store_, output_folder_, job_.table_form(map_->info()));
    if (job_.patches) {
      hooks.patches = [&](auto patches) { return table.add(patches); };
      hooks.batches = [&](const PatchBatch& batch) { return table.add(batch); };
    }
    Surveyor surveyor(*map_, job_, std::move(hooks));
    TRY_ASSIGN(CensusAnswer answer, step(surveyor));
    answer.totals += surveyor.take_totals();
    if (answer.totals.classes.size() > max_classes) return too_many_classes();
    TRY(table.finish(answer.table));
    return Product{encode(answer), {.tiles = surveyor.tiles_labeled()}};
  }

  [[nodiscard]] Result<CensusAnswer> decode_for(const Rect& rect, std::string_view bytes) const {
    auto answer = decode_census_answer(bytes, bounds_);
    if (!answer || answer->summary.rect == rect) return answer;
    return fail(Problem::failed, "A worker asked for the region {} answered for another.",
                to_string(rect));
  }

  Job job_;
  std::string output_folder_;
  std::shared_ptr<const PackedMap> map_;
  std::shared_ptr<Store> store_;
  Rect bounds_;
};

}  // namespace

Territory census_territory(const std::shared_ptr<const PackedMap>& map, const Rect& bounds,
                           const PlanSettings& plan) {
  const int64_t side = plan.grain_side > 0 ? plan.grain_side : pack_side;
  const auto cost_of = [map](const Rect& rect) {
    const PackGrid grid = map->manifest().grid();
    const size_t index = grid.index_at(rect.col, rect.row);
    return cost_of_pack(map->manifest().packs[index]) * static_cast<double>(rect.cell_count()) /
           static_cast<double>(grid.rect_of(index).cell_count());
  };
  return {map->info().rect(), bounds, {side, side}, cost_of};
}

std::string encode(const CensusAnswer& answer) {
  Writer out;
  write(out, answer.summary);
  write(out, answer.totals, answer.summary.rect);
  write(out, answer.table);
  return out.take();
}

Result<CensusAnswer> decode_census_answer(std::string_view bytes, const Rect& bounds) {
  Reader in(bytes);
  CensusAnswer answer{.summary = read_summary(in, bounds)};
  answer.totals = read_totals(in, answer.summary.rect);
  answer.table = read_table(in);
  if (in.finished() && is_conserved(answer.summary, answer.totals)) return answer;
  return fail(Problem::failed,
              "The cells or faces of the region {} do not add up; please report this as a bug.",
              to_string(answer.summary.rect));
}

Result<std::shared_ptr<const Workload>> census_workload(const CensusOrder& order, Job job,
                                                        std::shared_ptr<const PackedMap> map,
                                                        std::shared_ptr<Store> store) {
  auto census = std::make_shared<Census>(job, order.output_folder, map, store);
  if (!job.labels) return census;
  return before_painting(census, order, std::move(job), std::move(map), std::move(store));
}

}  // namespace patchcensus
