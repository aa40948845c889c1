#include "analyses/regions/region_table.h"

#include "analyses/regions/region_workload.h"
#include "analyses/run_locally.h"
#include "analyses/tile_pass.h"
#include "census/absent_classes.h"
#include "census/region_job.h"
#include "census/region_rows.h"

namespace patchcensus {
namespace {

// Farms that fill a map take about so many times as long as its plain census.
constexpr double weight_of_a_layer = 100;

struct Tally {
  std::string_view name;
  const char* warning = nullptr;  // It follows the number of such regions.
};

constexpr std::array<Tally, 6> tallies{{
    {"rows"},
    {"ok"},
    {"partly_off", "lie off the map by over a tenth, and only the rest of each is measured"},
    {"empty", "hold no cell of the map or its window; if that is a surprise, check their CRS"},
    {"invalid", "are not valid, and were left out; the table gives the reason for each"},
    {"merged",
     "were merged from features that share a name; to keep those apart, choose a "
     "--region-field whose values are unique"},
}};

// For each layer in turn, one for each of `tallies`.
struct Counts {
  std::vector<uint64_t> all;

  void add(size_t layer, std::string_view name, uint64_t count = 1) {
    all.resize(std::max(all.size(), (layer + 1) * tallies.size()));
    const auto* const tally = std::ranges::find(tallies, name, &Tally::name);
    all[layer * tallies.size() + (tally - tallies.begin())] += count;
  }
  void add(const Counts& other) {
    all.resize(std::max(all.size(), other.all.size()));
    for (size_t i = 0; i < other.all.size(); ++i) all[i] += other.all[i];
  }
  void write(Writer& out) const {
    out.number(all.size());
    for (const uint64_t count : all) out.number(count);
  }
  static Counts read(Reader& in) {
    Counts counts{std::vector<uint64_t>(in.count())};
    for (uint64_t& count : counts.all) count = in.number();
    return counts;
  }
};

class TableReducer final : public SumsReducer<Counts> {
 public:
  TableReducer(const RegionTableJob& job, LeafWatch& watch)
      : SumsReducer(job.layers.front()),
        job_(job),
        watch_(watch),
        rows_(job.layers.front().job, [this](const TableBatch& batch) {
          return outputs_.write(region_table_output, batch);
        }) {
    for (const Inputs& layer : job.layers) grids_.push_back(grid_key(layer.map->info()));
  }

  Result<std::monostate> leaf(const Rect& rect) override {
    const Inputs& first = job_.layers.front();
    const auto pieces = first.job.grid ? pieces_of_grid(rect, job_.layers) : std::vector<Rect>();
    const auto pages = pages_within(job_.pages, rect).pages;
    const size_t steps = (pieces.size() + pages.size()) * job_.layers.size();
    cells_per_step_ = rect.cell_count() / std::max<size_t>(steps, 1);
    for (const Rect& piece : pieces) {
      TRY(count_on_all_layers([&](const Inputs& layer) {
        return batch_of_squares(piece, first.frame().bounds, layer, job_.by_reference);
      }));
    }
    for (const SetPage& page : pages) {
      TRY_ASSIGN(const RegionLayer drawn, read_pages(*first.store, job_.pages, {&page, 1}));
      TRY(count_on_all_layers(
          [&](const Inputs& layer) { return batch_of_page(drawn, layer, job_.by_reference); }));
    }
    watch_.add_progress(rect.cell_count() - steps * cells_per_step_);
    TRY(rows_.flush());
    return {};
  }

 private:
  Result<> count_on_all_layers(const std::function<Result<RegionBatch>(const Inputs&)>& place) {
    RegionBatch batch;
    for (size_t layer = 0; layer < job_.layers.size(); ++layer) {
      if (watch_.should_stop()) return fail(Problem::failed, "It was called off.");
      if (layer == 0 || grids_[layer] != grids_[layer - 1]) {
        TRY_ASSIGN(batch, place(job_.layers[layer]));
      }
      TRY(add_rows(layer, batch));
      watch_.add_progress(cells_per_step_);
    }
    return {};
  }

  Result<> add_rows(size_t layer, const RegionBatch& batch) {
    const std::string name = job_.names.empty() ? "1" : job_.names[layer];
    const auto note = [&](RegionRows::Added added) {
      sums_.add(layer, added.status);
      sums_.add(layer, "rows", added.rows);
    };
    for (const SkippedRegion& each : batch.skipped) TRY(rows_.add(name, each).map(note));
    if (!batch.set) return {};
    TRY_ASSIGN(const ResultDocument result, census_of(job_.layers[layer], batch));
    for (size_t i = 0; i < result.regions.size(); ++i) {
      const Region& region = batch.set->regions()[i];
      TRY(rows_.add(name, region, result.regions[i]).map(note));
      if (region.is_merged) sums_.add(layer, "merged");
    }
    return {};
  }

  Result<ResultDocument> census_of(Inputs inputs, const RegionBatch& batch) {
    inputs.regions = batch.set;
    inputs.polygons = batch.polygons;
    inputs.outputs.clear();
    inputs.absent_classes = [] { return std::set<Code>(); };
    inputs.job.metrics = metrics_for_regions(inputs.job, max_regions);
    if (job_.by_reference) return analysis_of(inputs.job).verify(inputs, {});
    LeafWatch own;
    own.on_progress = [&](uint64_t /*cells*/) { own.abandoned = watch_.should_stop(); };
    return run_locally(std::move(inputs), /*threads=*/1, own);
  }

  const RegionTableJob& job_;
  LeafWatch& watch_;
  RegionRows rows_;
  std::vector<std::string> grids_;  // The key of each layer's.
  uint64_t cells_per_step_ = 0;
};

class TablePass final : public Pass<TileAnswer<Counts>> {
 public:
  using Answer = TileAnswer<Counts>;

  explicit TablePass(RegionTableJob job) : job_(std::move(job)), first_(job_.layers.front()) {}

  [[nodiscard]] WorkArea work_area(const PlanSettings& plan) const override {
    WorkArea area = census_work_area(first_.map, bounds(), plan);
    area.weight = weight_of_a_layer * static_cast<double>(job_.layers.size());
    return area;
  }

  Result<std::vector<std::string>> attachments(const std::vector<Part>& parts) const override {
    std::vector<std::string> own;
    own.reserve(parts.size());
    for (const Part& part : parts)
      own.push_back(patchcensus::encode(pages_within(job_.pages, part.branch.rect)));
    return own;
  }

  [[nodiscard]] std::function<Result<>()> step_beside_the_parts() const override {
    if (first_.job.grid) return nullptr;
    return [this] { return store_outlines(first_); };
  }

  [[nodiscard]] LocalCuts local_cuts(int threads) const override {
    constexpr uint64_t leaves_per_thread = 32;
    constexpr int64_t least_side = 128;
    const uint64_t cells = bounds().cell_count() / (leaves_per_thread * threads);
    return {.bounds = bounds(),
            .grain = {least_side, least_side},
            .leaf_cells = std::max<uint64_t>(cells, least_side * least_side)};
  }

 private:
  [[nodiscard]] Rect bounds() const override { return first_.frame().bounds; }
  [[nodiscard]] bool stores_while_merging() const override { return false; }

  std::unique_ptr<Reducer<Answer>> make_reducer(LeafWatch& watch) const override {
    return std::make_unique<TableReducer>(job_, watch);
  }

  [[nodiscard]] std::string encode(const Answer& answer) const override { return answer.encode(); }
  Result<Answer> decode(const Rect& /*rect*/, std::string_view bytes) const override {
    return Answer::decode(bytes);
  }

  // Each region of the set has a status once. A valid point makes a region for each radius.
  [[nodiscard]] bool has_each_once(const Inputs& inputs, const Json& counts) const {
    uint64_t valid = 0;
    for (const char* status : {"ok", "partly_off", "empty"})
      valid += counts.at(status).get<uint64_t>();
    if (inputs.job.grid)
      return valid == square_grid(inputs.job, inputs.map->info()).value().squares();
    return valid == (job_.pages.region_count() - counts.at("invalid").get<uint64_t>()) *
                        std::max<size_t>(inputs.job.radii.size(), 1);
  }

  Result<Json> document_of(const Inputs& inputs, std::span<const uint64_t> counts) const {
    Json document;
    for (size_t i = 0; i < tallies.size(); ++i) {
      const auto& [name, warning] = tallies[i];
      document[region_table_output][std::string(name)] = counts[i];
      if (warning == nullptr || counts[i] == 0) continue;
      add_warnings({fmt::format("{} of the regions {}.", counts[i], warning)}, document);
    }
    if (!has_each_once(inputs, document[region_table_output])) return regions_lost_or_repeated();
    const MapInfo& map = inputs.map->info();
    add_warnings_and_run(document, inputs.job, map);
    if (inputs.job.grid) document["run"]["grid"] = describe_grid(inputs.job, map);
    TRY_ASSIGN(const auto absent, inputs.absent_classes());
    add_warnings(warnings_about_classes(inputs.job, map, absent, nullptr), document);
    return document;
  }

  Result<Outcome> finish(Answer whole) const override {
    Outcome outcome;
    whole.sums.all.resize(job_.layers.size() * tallies.size());
    for (size_t layer = 0; layer < job_.layers.size(); ++layer) {
      const auto counts = std::span(whole.sums.all).subspan(layer * tallies.size());
      TRY_ASSIGN(Json document, document_of(job_.layers[layer], counts));
      outcome.add({.document = std::move(document), .ends_layer = !job_.names.empty()});
    }
    TRY(first_.complete_output(region_table_output, whole.outputs, outcome));
    return outcome;
  }

  RegionTableJob job_;
  const Inputs& first_;
};

}  // namespace

PassPointer region_table_pass(RegionTableJob job) {
  return std::make_shared<TablePass>(std::move(job));
}

}  // namespace patchcensus
