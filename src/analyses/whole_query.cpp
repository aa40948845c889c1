#include "analyses/whole_query.h"

#include "analyses/analysis.h"
#include "analyses/census/census_workload.h"
#include "analyses/inline_patches.h"
#include "analyses/regions/region_attachments.h"
#include "census/whole_layer.h"
#include "regions/shared_masks.h"

namespace patchcensus {
namespace {

constexpr FormatTag answer_tag = "PCqry002";

// A `run` is a third as long as a compressed layer, and seldom differs from the one before.
std::string answer_of_layers(std::span<const WholeLayer> layers) {
  Writer out;
  for (std::string_view run_before; const auto& [result, entries] : layers) {
    out.text(result.document);
    out.text(std::exchange(run_before, result.run) == result.run ? "" : result.run);
    out.number(entries.size());
    for (const std::string& entry : entries) out.text(entry);
  }
  return seal(answer_tag, out.take());
}

WholeLayer compressed_if_worth_it(WholeLayer layer) {
  std::string frame = frame_of_layer(layer.result, layer.entries);
  if (frame.empty()) return layer;
  return {{std::move(frame), std::move(layer.result.run)}};
}

class WholeQuery final : public Workload {
 public:
  WholeQuery(Inputs first, QueryLayers layers)
      : first_(std::move(first)), layers_(std::move(layers)) {}

  [[nodiscard]] WorkArea work_area(const PlanSettings& plan) const override {
    WorkArea area = census_work_area(first_.map, first_.bounds(), plan);
    area.is_one_leaf = true;
    return area;
  }

  Result<std::vector<std::string>> attachments(const std::vector<Part>& /*parts*/) const override {
    if (!first_.regions || first_.job.grid) return {};
    return std::vector{attach_whole_set(*first_.regions)};
  }

  Result<Product> run_leaf(const Rect& /*rect*/, LeafWatch& watch) const override {
    std::vector<WholeLayer> layers(layers_.turns.size());
    const SharedMasks masks(layers_.turns.size() > 1 ? first_.regions.get() : nullptr);
    uint64_t text_bytes = 0;
    for (std::optional<size_t> ended; const size_t layer : layers_.turns) {
      const bool repeats = ended && layers_.repeats && layers_.repeats(*ended, layer);
      TRY_ASSIGN(layers[layer], repeats ? layers[*ended] : compute(layer, watch));
      TRY(check_query_result_bytes(text_bytes += layers[layer].text_bytes()));
      ended = layer;
    }
    return Product{answer_of_layers(layers)};
  }

  Result<Product> combine(const std::vector<Part>& /*parts*/,
                          const std::vector<std::string>& answers) const override {
    TRY(conclude(answers.front()));
    return Product{answers.front()};
  }

  Result<Outcome> conclude(const std::string& answer) const override {
    return outcome_of_query(layers_.turns.size(), answer);
  }

 private:
  Result<WholeLayer> compute(size_t layer, LeafWatch& watch) const {
    TRY_ASSIGN(Inputs inputs, layer == 0 ? first_ : layers_.open(layer));
    std::string numbers;
    if (analysis_of(inputs.job).name == census_kind) {
      inputs.sinks.numbers = [&](std::string text) { numbers = std::move(text); };
    }
    TRY_ASSIGN(ResultDocument result, run_with_inline_patches(std::move(inputs), watch));
    return compressed_if_worth_it(
        {as_layer(std::move(result.json), result.regions.size(), std::move(numbers)),
         std::move(result.regions)});
  }

  Inputs first_;
  QueryLayers layers_;
};

}  // namespace

Result<> check_query_result_bytes(uint64_t text_bytes) {
  if (text_bytes <= max_query_result_bytes) return {};
  return fail(Problem::bad_input,
              "The result would take more than {} MiB, which is too much for a query; ask for "
              "fewer --metrics, maps or regions, or submit a job.",
              max_query_result_bytes >> 20);
}

// An analysis of two maps gives a document in place of a layer.
Result<std::string> query_answer(const Outcome& outcome) {
  TRY(check_query_result_bytes(outcome.text_bytes()));
  std::vector<WholeLayer> layers;
  if (outcome.layers.size() > 1) {
    for (auto entry = outcome.entry_texts.begin(); const LayerResult& layer : outcome.layers) {
      const auto first = std::exchange(entry, entry + static_cast<ptrdiff_t>(layer.regions));
      layers.push_back(compressed_if_worth_it({layer, {first, entry}}));
    }
  } else {
    TRY_ASSIGN(auto entries, outcome.entries.inline_texts());
    LayerResult layer = outcome.layers.empty() ? as_layer(outcome.document, entries.size())
                                               : outcome.layers.front();
    layers.push_back(compressed_if_worth_it({std::move(layer), std::move(entries)}));
  }
  return answer_of_layers(layers);
}

Result<Outcome> outcome_of_query(size_t layers, std::string_view answer) {
  Reader in(unseal(answer_tag, answer).value_or(""));
  Outcome outcome;
  for (size_t layer = 0; layer < layers && in.ok(); ++layer) {
    LayerResult& result = outcome.layers.emplace_back(
        LayerResult{std::string(in.text()), std::string(in.text()), in.count()});
    if (layer > 0 && result.run.empty()) result.run = outcome.layers[layer - 1].run;
    for (size_t left = result.regions; left > 0 && in.ok(); --left) {
      outcome.entry_texts.emplace_back(in.text());
    }
  }
  if (in.finished()) return outcome;
  return fail(Problem::failed, "A worker's answer cannot be read; please report this as a bug.");
}

std::shared_ptr<const Workload> whole_query(Inputs first, QueryLayers layers) {
  return std::make_shared<WholeQuery>(std::move(first), std::move(layers));
}

}  // namespace patchcensus
