#include "analyses/labels/labels_workload.h"

#include "analyses/census/census_workload.h"
#include "paint/painter.h"
#include "paint/stored.h"

namespace patchcensus {
namespace {

constexpr double painting_over_census = 100;
// It makes leaves of a few packs, which take about a second to paint.
constexpr double cost_of_painting_a_pack = 6;
constexpr size_t enough_piece_bytes = 8 << 20;

// Only a cluster that is set to cut small maps finely has smaller blocks.
int64_t block_side_for(const PlanSettings& plan) {
  if (plan.grain_side == 0) return labelled_block_side;
  return std::min(labelled_block_side,
                  divide_up(plan.grain_side, least_block_side) * least_block_side);
}

// What the two passes share.
class LabelPass : public Workload {
 public:
  LabelPass(const CensusOrder& order, Job job, std::shared_ptr<const PackedMap> map,
            std::shared_ptr<Store> store)
      : order_(order),
        job_(std::move(job)),
        frame_(job_.frame(map->info())),
        map_(std::move(map)),
        store_(std::move(store)),
        stored_(*store_, order.output_folder) {}

  // The cuts are counted from the window's corner, so that none goes through a block. Only for
  // the whole map are those the cuts of its shards.
  [[nodiscard]] Territory territory(const PlanSettings& plan) const final {
    if (frame_.bounds == map_->info().rect() && plan.grain_side == 0) {
      Territory shards = census_territory(map_, frame_.bounds, plan);
      shards.weight = painting_over_census;
      return shards;
    }
    const int64_t block = block_side_for(plan);
    const int64_t side =
        plan.grain_side > 0 ? divide_up(plan.grain_side, block) * block : pack_side;
    return {frame_.bounds, frame_.bounds, {side, side}, [map = map_](const Rect& rect) {
              return (map->uniform_code(rect) ? 1e-3 : cost_of_painting_a_pack) *
                     static_cast<double>(rect.cell_count()) / (pack_side * pack_side);
            }};
  }

 protected:
  static Rect region_of(const std::vector<Part>& parts) {
    const Rect& first = parts.front().branch.rect;
    const Rect& last = parts.back().branch.rect;
    return {first.col, first.row, last.end_col() - first.col, last.end_row() - first.row};
  }

  CensusOrder order_;
  Job job_;
  Frame frame_;
  std::shared_ptr<const PackedMap> map_;
  std::shared_ptr<Store> store_;
  StoredLabels stored_;
};

class RisingPass final : public LabelPass {
 public:
  template <class... Rest>
  explicit RisingPass(std::shared_ptr<const Workload> census, Rest&&... rest)
      : LabelPass(std::forward<Rest>(rest)...), census_(std::move(census)) {}

  Result<Product> run_leaf(const Rect& rect, LeafWatch& watch) const override {
    return census_->run_leaf(rect, watch);
  }

  Result<Product> combine(const std::vector<Part>& parts,
                          const std::vector<std::string>& answers) const override {
    TRY_ASSIGN(Product product, census_->combine(parts, answers));
    if (parts.size() == 1) return product;
    std::vector<Summary> summaries;
    for (const std::string& bytes : answers) {
      TRY_ASSIGN(CensusAnswer answer, decode_census_answer(bytes, frame_));
      summaries.push_back(std::move(answer.summary));
    }
    TRY(stored_.put_summaries(region_of(parts), summaries));
    return product;
  }

  Result<Outcome> conclude(const std::string& answer) const override {
    return census_->conclude(answer);
  }

  [[nodiscard]] std::optional<Order::What> next_pass(const PlanSettings& plan) const override {
    return PaintOrder{order_, static_cast<uint32_t>(block_side_for(plan))};
  }

  [[nodiscard]] double progress_at_end() const override { return 0; }  // Painting takes far longer.

 private:
  std::shared_ptr<const Workload> census_;
};

Product product_of(const std::vector<PieceName>& names) {
  Writer out;
  write(out, names);
  return {out.take()};
}

Result<std::vector<PieceName>> names_in(const std::vector<std::string>& answers) {
  std::vector<PieceName> all;
  for (const std::string& answer : answers) {
    Reader in(answer);
    std::ranges::copy(read_piece_names(in), std::back_inserter(all));
    if (in.finished()) continue;
    return fail(Problem::failed, "A worker sent a malformed list of pieces; please report this.");
  }
  return all;
}

class FallingPass final : public LabelPass {
 public:
  template <class... Rest>
  explicit FallingPass(int64_t block_side, Rest&&... rest)
      : LabelPass(std::forward<Rest>(rest)...),
        layout_(label_layout(job_, map_->info(), block_side)) {}

  Result<> prepare(const std::vector<Part>& parts) const override {
    if (parts.size() == 1) return {};
    std::vector<Rect> rects;
    std::vector<uint32_t> merges_after;
    for (const Part& part : parts) {
      rects.push_back(part.branch.rect);
      merges_after.push_back(part.merges_after);
    }
    TRY_ASSIGN(RimLabels own, rim_of(region_of(parts)));
    TRY_ASSIGN(auto summaries, stored_.summaries(region_of(parts), rects, frame_));
    const auto label = [&](const Patch& patch) { return label_of(patch, job_, map_->info()); };
    TRY_ASSIGN(const auto rims,
               hand_down(std::move(own), std::move(summaries), merges_after, frame_, label));
    for (size_t i = 0; i < rims.size(); ++i) TRY(stored_.put_rim(rects[i], rims[i]));
    return {};
  }

  Result<Product> run_leaf(const Rect& rect, LeafWatch& watch) const override {
    std::vector<PieceName> names;
    LabelPiece waiting;
    const auto flush = [&]() -> Result<> {
      TRY_ASSIGN(names.emplace_back(), stored_.put_piece(std::exchange(waiting, {})));
      return {};
    };
    const auto gather = [&](const LabelPiece& piece) {
      waiting.append(piece);
      return waiting.data.size() < enough_piece_bytes ? Result<>() : flush();
    };
    TRY_ASSIGN(RimLabels rim, rim_of(rect));
    TRY(paint_region(*map_, job_, layout_, rect, std::move(rim), 1,
                     {gather, [&](uint64_t cells) { watch.cells_done += cells; },
                      [&] { return watch.abandoned.load(); }}));
    if (waiting.blocks > 0) TRY(flush());
    return product_of(names);
  }

  Result<Product> combine(const std::vector<Part>& /*parts*/,
                          const std::vector<std::string>& answers) const override {
    return names_in(answers).map(product_of);
  }

  Result<Outcome> conclude(const std::string& answer) const override {
    LabelIndex index{layout_};
    TRY_ASSIGN(index.geo_tags, geo_tags_of(map_->info(), frame_.bounds));
    TRY_ASSIGN(index.pieces, names_in({answer}));
    if (!index.is_complete()) {
      return fail(Problem::failed, "The labelled map lost or repeated blocks; please report this.");
    }
    TRY(stored_.put_index(index));
    return Outcome{{{"run", {{"label_bytes", index.data_bytes()}}}}};
  }

 private:
  [[nodiscard]] Result<RimLabels> rim_of(const Rect& region) const {
    return region == frame_.bounds ? RimLabels() : stored_.rim(region);
  }

  LabelLayout layout_;
};

}  // namespace

std::shared_ptr<const Workload> before_painting(std::shared_ptr<const Workload> census,
                                                const CensusOrder& order, Job job,
                                                std::shared_ptr<const PackedMap> map,
                                                std::shared_ptr<Store> store) {
  return std::make_shared<RisingPass>(std::move(census), order, std::move(job), std::move(map),
                                      std::move(store));
}

Result<std::shared_ptr<const Workload>> paint_workload(const PaintOrder& order,
                                                       std::shared_ptr<const PackedMap> map,
                                                       std::shared_ptr<Store> store) {
  TRY_ASSIGN(Job job, job_from_json(Json::parse(order.census.job_json, nullptr, false)));
  TRY(check_job(job, map->info()));
  if (!job.labels || order.block_side != block_side_for({.grain_side = order.block_side})) {
    return fail(Problem::failed, "A task to paint a map is malformed; please report this.");
  }
  return std::make_shared<FallingPass>(order.block_side, order.census, std::move(job),
                                       std::move(map), std::move(store));
}

}  // namespace patchcensus
