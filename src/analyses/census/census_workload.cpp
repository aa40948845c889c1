#include "analyses/census/census_workload.h"

#include "analyses/labels/labels_workload.h"
#include "census/absent_classes.h"
#include "census/report.h"
#include "census/surveyor.h"
#include "exec/merge_parts.h"
#include "exec/table_writer.h"
#include "grid/paste.h"
#include "merge/summary_bytes.h"
#include "metrics/totals_bytes.h"

namespace patchcensus {
namespace {

// How much longer labeling a pack's cells takes than reading its graph.
constexpr double cells_over_graph = 10;

// A pack of typical land takes about a megabyte.
double cost_of_pack(const PackEntry& pack) {
  return pack.uniform ? 1e-3 : 0.05 + static_cast<double>(pack.size_bytes) / 1e6;
}

Result<CensusAnswer> decode_for(const Rect& rect, const Frame& frame, std::string_view bytes) {
  auto answer = decode_census_answer(bytes, frame);
  if (!answer || answer->summary.rect == rect) return answer;
  return fail(Problem::failed, "A worker asked for the region {} answered for another.",
              to_string(rect));
}

Result<> add_closed(Surveyor& surveyor, CensusAnswer& answer) {
  answer.totals += surveyor.take_totals();
  if (answer.totals.classes.size() > max_classes) return too_many_classes();
  return {};
}

// The answers of a lead's parts, but for what their merges close, which stays with the surveyor.
class Gathering {
 public:
  Gathering(const std::vector<Part>& parts, const Frame& frame, Surveyor& surveyor)
      : parts_(parts), frame_(frame), surveyor_(surveyor), tree_(parts) {}

  Result<> add(size_t part, std::string_view answer) {
    TRY_ASSIGN(auto one,
               decode_for(intersect(parts_[part].branch.rect, frame_.bounds), frame_, answer));
    all_.totals += one.totals;
    all_.table.insert(all_.table.end(), one.table.begin(), one.table.end());
    return tree_.add(part, std::move(one.summary), std::bind_front(&Surveyor::join, &surveyor_));
  }

  CensusAnswer take() {
    all_.summary = tree_.take_whole();
    return std::move(all_);
  }

 private:
  std::vector<Part> parts_;
  Frame frame_;
  Surveyor& surveyor_;
  PartTree<Summary> tree_;
  CensusAnswer all_;
};

class EarlyCensusMerge final : public EarlyMerge {
 public:
  EarlyCensusMerge(const std::vector<Part>& parts, const PackedMap& map, const Job& job)
      : surveyor_(map, job, {}), gathering_(parts, job.frame(map.info()), surveyor_) {}

  Result<> add(size_t part, std::string_view answer) override {
    return gathering_.add(part, answer);
  }

  Result<Product> finish() override {
    CensusAnswer answer = gathering_.take();
    TRY(add_closed(surveyor_, answer));
    return Product{encode(answer)};
  }

 private:
  Surveyor surveyor_;
  Gathering gathering_;
};

class Census final : public Workload {
 public:
  Census(Job job, std::string output_folder, std::shared_ptr<const PackedMap> map,
         std::shared_ptr<Store> store)
      : job_(std::move(job)),
        output_folder_(std::move(output_folder)),
        map_(std::move(map)),
        store_(std::move(store)),
        frame_(job_.frame(map_->info())) {}

  [[nodiscard]] Territory territory(const PlanSettings& plan) const override {
    Territory territory = census_territory(map_, frame_.bounds, plan);
    if (!job_.uses_index()) territory.weight = cells_over_graph;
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
      Gathering gathering(parts, frame_, surveyor);
      for (size_t part = 0; part < parts.size(); ++part) TRY(gathering.add(part, answers[part]));
      return gathering.take();
    });
  }

  // A table's parts follow the order of the merges, and a second attempt must write the same ones.
  [[nodiscard]] std::unique_ptr<EarlyMerge> merge_early(
      const std::vector<Part>& parts) const override {
    if (job_.patches) return nullptr;
    return std::make_unique<EarlyCensusMerge>(parts, *map_, job_);
  }

  Result<Outcome> conclude(const std::string& answer) const override {
    uint64_t tiles = 0;
    TRY_ASSIGN(auto whole, complete({}, tiles, [&](Surveyor& surveyor) -> Result<CensusAnswer> {
                 TRY_ASSIGN(auto all, decode_for(frame_.bounds, frame_, answer));
                 TRY_ASSIGN(all.summary, surveyor.finish(all.summary));
                 return all;
               }));
    const auto absent = absent_from_map(job_, map_->info(), map_->manifest().classes);
    return Outcome{report(whole.totals, job_, map_->info(), absent), std::move(whole.table)};
  }

 private:
  using Step = std::function<Result<CensusAnswer>(Surveyor&)>;

  Result<Product> produce(SurveyHooks hooks, const Step& step) const {
    uint64_t tiles = 0;
    TRY_ASSIGN(const CensusAnswer answer, complete(std::move(hooks), tiles, step));
    return Product{encode(answer), {.tiles = tiles}};
  }

  // Completes the answer of `step` with whatever its surveyor closed.
  Result<CensusAnswer> complete(SurveyHooks hooks, uint64_t& tiles, const Step& step) const {
    TableWriter table(*store_, output_folder_, job_.table_form(map_->info()));
    if (job_.patches) {
      hooks.patches = [&](auto patches) { return table.add(patches); };
      hooks.batches = [&](const PatchBatch& batch) { return table.add(batch); };
    }
    Surveyor surveyor(*map_, job_, std::move(hooks));
    TRY_ASSIGN(CensusAnswer answer, step(surveyor));
    TRY(add_closed(surveyor, answer));
    TRY(table.finish(answer.table));
    tiles = surveyor.tiles_labeled();
    return answer;
  }

  Job job_;
  std::string output_folder_;
  std::shared_ptr<const PackedMap> map_;
  std::shared_ptr<Store> store_;
  Frame frame_;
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
  return {.map = map->info().rect(),
          .bounds = bounds,
          .grain = {side, side},
          .cost_of = cost_of,
          .pool_offset = static_cast<uint32_t>(checksum(map->folder())),
          .needs_cache = map->is_remote()};
}

std::string encode(const CensusAnswer& answer) {
  Writer out;
  write(out, answer.summary);
  write(out, answer.totals, answer.summary.rect);
  write(out, answer.table);
  return out.take();
}

Result<CensusAnswer> decode_census_answer(std::string_view bytes, const Frame& frame) {
  Reader in(bytes);
  CensusAnswer answer{.summary = read_summary(in, frame)};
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
