#include "analyses/layer_orders.h"

#include "analyses/request_tail.h"
#include "base/text.h"
#include "census/edit_options.h"

namespace patchcensus {
namespace {

class LayerPass final : public Workload {
 public:
  LayerPass(std::shared_ptr<const Workload> pass, size_t layer, size_t layers)
      : pass_(std::move(pass)), layer_(layer), layers_(layers) {}

  [[nodiscard]] WorkArea work_area(const PlanSettings& plan) const override {
    return pass_->work_area(plan);
  }
  Result<> prepare(const std::vector<Part>& parts) const override { return pass_->prepare(parts); }
  Result<std::vector<std::string>> attachments(const std::vector<Part>& parts) const override {
    return pass_->attachments(parts);
  }
  [[nodiscard]] std::function<Result<>()> step_beside_the_parts() const override {
    return pass_->step_beside_the_parts();
  }
  Result<Product> run_leaf(const Rect& rect, LeafWatch& watch) const override {
    return pass_->run_leaf(rect, watch);
  }
  Result<Product> combine(const std::vector<Part>& parts,
                          const std::vector<std::string>& answers) const override {
    return pass_->combine(parts, answers);
  }
  [[nodiscard]] std::unique_ptr<EarlyMerge> merge_early(
      const std::vector<Part>& parts) const override {
    return pass_->merge_early(parts);
  }
  [[nodiscard]] double share_of_the_rest() const override {
    return pass_->share_of_the_rest() / static_cast<double>(layers_ - layer_);
  }

  Result<Outcome> conclude(const std::string& answer) const override {
    TRY_ASSIGN(Outcome outcome, pass_->conclude(answer));
    outcome.ends_layer = !outcome.next_pass;
    const size_t next = outcome.ends_layer ? layer_ + 1 : layer_;
    if (next < layers_)
      outcome.next_pass = fmt::format("{}:{}", next, outcome.next_pass.value_or(""));
    return outcome;
  }

 private:
  std::shared_ptr<const Workload> pass_;
  size_t layer_;
  size_t layers_;
};

// This spares most requests a parsing.
bool may_have_years(std::string_view json) {
  return json.find(R"("years":)") != json.npos;
}

}  // namespace

std::string request_of_layer(const Order& order, size_t layer) {
  const std::string& text = order.request;
  const std::string& name = order.layers[layer].name;
  const std::string_view json = json_of_request(text);
  if (json.find(map_legends) == std::string::npos && !may_have_years(json)) return text;
  Json request = Json::parse(json, nullptr, false);
  if (!request.is_object()) return text;
  for (const Json& each : request.value(map_legends, Json::array())) {
    if (request.contains("years") || std::ranges::count(each.at("maps"), Json(name)) > 0)
      request["legend"] = each.at("legend");
  }
  end_years_at(name, request);
  request.erase(map_legends);
  return request.dump().append(text, json.size());
}

std::string name_of_layer(std::string_view request, size_t layer, const std::string& map) {
  if (!may_have_years(request = json_of_request(request))) return map;
  const auto years = years_of(Json::parse(request, nullptr, false));
  return layer < years.size() ? years[layer] : map;
}

size_t layer_of_pass(const Order& order) {
  const std::string_view number =
      std::string_view(order.carried).substr(0, order.carried.find(':'));
  return std::min(parse_number<size_t>(number).value_or(0), order.layers.size() - 1);
}

std::string carried_within_layer(const Order& order) {
  return order.carried.substr(order.carried.find(':') + 1);
}

// Each layer keeps what its passes leave to each other under names of its own, where no late write
// of another layer can reach it.
Order order_of_layer(const Order& order, size_t layer) {
  Order own = order;
  own.layers.clear();
  own.request = request_of_layer(order, layer);
  own.map_folders = {order.map_folders[layer]};
  if (!order.derived.empty()) own.derived = {order.derived[layer]};
  own.regions_key = order.layers[layer].regions_key;
  own.carried = carried_within_layer(order);
  if (layer > 0) own.scratch_prefix = fmt::format("layer-{}-", layer);
  return own;
}

std::shared_ptr<const Workload> as_pass_of_layers(const Order& order,
                                                  std::shared_ptr<const Workload> pass) {
  return std::make_shared<LayerPass>(std::move(pass), layer_of_pass(order), order.layers.size());
}

}  // namespace patchcensus
