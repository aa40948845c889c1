#include "analyses/history/layers_together.h"

#include "analyses/tile_pass.h"
#include "analyses/whole_query.h"
#include "census/pack_rims.h"
#include "history/history_format.h"
#include "regions/shared_masks.h"

namespace patchcensus {
namespace {

using LayerPasses = std::vector<std::shared_ptr<const Workload>>;

// It lies in one stretch of its pack's history, and so takes one read.
constexpr Shape row_of_tiles{pack_side, history_tile.rows};

// An answer has each layer's as a text.
Result<std::vector<std::string_view>> answers_of_layers(std::string_view answer, size_t layers) {
  Reader in(answer);
  std::vector<std::string_view> answers(layers);
  for (std::string_view& each : answers) each = in.text();
  if (!in.finished()) return malformed_answer();
  return answers;
}

Product product_of_layers(const std::vector<Product>& layers) {
  Writer out;
  Effort effort;
  for (const Product& layer : layers) {
    out.text(layer.bytes);
    effort += layer.effort;
  }
  return {out.take(), std::move(effort)};
}

class MergesTogether final : public EarlyMerge {
 public:
  explicit MergesTogether(std::vector<std::unique_ptr<EarlyMerge>> merges)
      : merges_(std::move(merges)) {}

  Result<> add(size_t part, std::string_view answer) override {
    TRY_ASSIGN(const auto answers, answers_of_layers(answer, merges_.size()));
    for (size_t layer = 0; layer < merges_.size(); ++layer)
      TRY(merges_[layer]->add(part, answers[layer]));
    return {};
  }

  Result<Product> finish() override {
    std::vector<Product> layers;
    for (const auto& merge : merges_) {
      TRY_ASSIGN(layers.emplace_back(), merge->finish());
    }
    return product_of_layers(layers);
  }

 private:
  std::vector<std::unique_ptr<EarlyMerge>> merges_;
};

class LayersTogether final : public Workload {
 public:
  LayersTogether(LayerPasses passes, std::vector<size_t> turns, const RegionSet* regions)
      : passes_(std::move(passes)), turns_(std::move(turns)), regions_(regions) {}

  // Only the place is cut, and by its area, so that no manifest is needed.
  [[nodiscard]] WorkArea work_area(const PlanSettings& plan) const override {
    const WorkArea of_layer = passes_.front()->work_area(plan);
    const Rect map = intersect(rounded_out(of_layer.bounds, pack_side), of_layer.map);
    const auto cost_of = [bounds = of_layer.bounds](const Rect& rect) {
      return static_cast<double>(intersect(rect, bounds).cell_count() + 1) /
             (pack_side * pack_side);
    };
    const bool is_sparse = of_layer.is_sparse || map.cell_count() > 1024 * pack_side * pack_side;
    return {.map = map,
            .bounds = of_layer.bounds,
            .grain = is_sparse || plan.grain_side > 0 ? of_layer.grain : row_of_tiles,
            .cost_of = cost_of,
            .weight = of_layer.weight * static_cast<double>(passes_.size()),
            .pool_offset = static_cast<uint32_t>(checksum(to_string(map)) >> 40),
            .has_work_in = of_layer.has_work_in,
            .is_sparse = of_layer.is_sparse,
            .has_costly_merges = of_layer.has_costly_merges};
  }

  Result<> prepare(const std::vector<Part>& parts) const override {
    for (const auto& pass : passes_) TRY(pass->prepare(parts));
    return {};
  }

  Result<std::vector<std::string>> attachments(const std::vector<Part>& parts) const override {
    return passes_.front()->attachments(parts);
  }

  // Each layer tells of all the cells.
  Result<Product> run_leaf(const Rect& rect, LeafWatch& watch) const override {
    std::vector<Product> layers(passes_.size());
    const SharedMasks masks(regions_);
    for (const size_t layer : turns_) {
      TRY_ASSIGN(layers[layer], passes_[layer]->run_leaf(rect, watch));
    }
    return product_of_layers(layers);
  }

  Result<Product> combine(const std::vector<Part>& parts,
                          const std::vector<std::string>& answers) const override {
    std::vector<std::vector<std::string>> by_layer(passes_.size());
    for (const std::string& answer : answers) {
      TRY_ASSIGN(const auto own, answers_of_layers(answer, passes_.size()));
      for (size_t layer = 0; layer < own.size(); ++layer) by_layer[layer].emplace_back(own[layer]);
    }
    std::vector<Product> layers(passes_.size());
    for (size_t layer = 0; layer < layers.size(); ++layer) {
      TRY_ASSIGN(layers[layer], passes_[layer]->combine(parts, by_layer[layer]));
    }
    return product_of_layers(layers);
  }

  [[nodiscard]] std::unique_ptr<EarlyMerge> merge_early(
      const std::vector<Part>& parts) const override {
    std::vector<std::unique_ptr<EarlyMerge>> merges;
    for (const auto& pass : passes_) {
      if (!merges.emplace_back(pass->merge_early(parts))) return nullptr;
    }
    return std::make_unique<MergesTogether>(std::move(merges));
  }

  Result<Outcome> conclude(const std::string& answer) const override {
    TRY_ASSIGN(const auto answers, answers_of_layers(answer, passes_.size()));
    Outcome all;
    for (size_t layer = 0; layer < passes_.size(); ++layer) {
      TRY_ASSIGN(Outcome own, passes_[layer]->conclude(std::string(answers[layer])));
      if (own.next_pass) return malformed_answer();
      TRY(check_query_result_bytes(all.text_bytes() + own.text_bytes()));
      TRY_ASSIGN(auto entries, own.entries.inline_texts());
      all.layers.push_back(as_layer(std::move(own.document), entries.size()));
      std::ranges::move(entries, std::back_inserter(all.entry_texts));
    }
    return all;
  }

 private:
  LayerPasses passes_;
  std::vector<size_t> turns_;
  const RegionSet* regions_;
};

}  // namespace

std::shared_ptr<const Workload> layers_together(LayerPasses passes, std::vector<size_t> turns,
                                                const RegionSet* regions) {
  return std::make_shared<LayersTogether>(std::move(passes), std::move(turns), regions);
}

}  // namespace patchcensus
