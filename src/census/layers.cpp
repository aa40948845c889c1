#include "census/layers.h"

namespace patchcensus {
namespace {

// Of a JSON object on one line, each with a comma before it.
std::string members_of(std::string_view object) {
  return object.size() > 2 ? fmt::format(",{}", object.substr(1, object.size() - 2)) : "";
}

// A member that `own` lacks is null.
Json differences(const Json& own, const Json& usual) {
  Json found = Json::object();
  for (const auto& [key, value] : own.items()) {
    if (!usual.contains(key) || usual.at(key) != value) found[key] = value;
  }
  for (const auto& [key, value] : usual.items()) {
    if (!own.contains(key)) found[key] = nullptr;
  }
  return found;
}

std::string run_of(std::span<const LayerName> names, std::span<const LayerResult> layers,
                   const Json& more_run) {
  Json run = Json::parse(layers.front().run);
  Json maps = Json::array();
  for (size_t i = 0; i < names.size(); ++i) {
    Json& map = maps.emplace_back(Json{{"name", names[i].name}});
    if (!names[i].version.empty()) map["version"] = names[i].version;
    if (i < layers.size() && layers[i].run != layers.front().run) {
      map.update(differences(Json::parse(layers[i].run), run));
    }
  }
  run["maps"] = std::move(maps);
  run["program_version"] = PATCHCENSUS_VERSION;
  run.update(more_run);
  return on_one_line(run);
}

}  // namespace

LayerResult as_layer(Json document, size_t regions, std::string numbers) {
  std::string run = document.contains("run") ? on_one_line(document["run"]) : "{}";
  document.erase("run");
  if (numbers.empty()) return {on_one_line(document), std::move(run), regions};
  numbers.insert(numbers.size() - 1, members_of(on_one_line(document)));
  return {std::move(numbers), std::move(run), regions};
}

std::string document_of_layers(std::span<const LayerName> names,
                               std::span<const LayerResult> layers, const Json& more_run) {
  std::string text = R"({"layers":[)";
  for (size_t i = 0; i < layers.size(); ++i) {
    text += fmt::format(R"({}{{"layer":{})", i == 0 ? "" : ",", on_one_line(names[i].name));
    if (layers[i].regions > 0) text += fmt::format(R"(,"regions":{})", layers[i].regions);
    text.append(members_of(layers[i].document)).push_back('}');
  }
  return text.append(R"(],"run":)").append(run_of(names, layers, more_run)).append("}");
}

std::string document_of_one(std::span<const LayerName> names, const LayerResult& result,
                            const Json& more_run) {
  const std::string members =
      members_of(result.document) + R"(,"run":)" + run_of(names, {&result, 1}, more_run);
  return fmt::format("{{{}}}", std::string_view(members).substr(1));
}

Error about_layer(const std::string& name, Error error) {
  error.message = fmt::format("The map {}: {}", name, error.message);
  return error;
}

std::vector<NamedResult> layers_of(const ResultDocument& result) {
  Json usual_run = result.json.at("run");
  usual_run.erase("maps");
  std::vector<NamedResult> layers;
  std::span<const std::string> entries = result.regions;
  for (Json layer : result.json.at("layers")) {
    const auto own = entries.first(std::min(entries.size(), layer.value("regions", size_t{0})));
    entries = entries.subspan(own.size());
    std::string name = layer.at("layer");
    layer.erase("layer");
    layer.erase("regions");
    Json run = usual_run;
    for (const auto& [key, value] : result.json.at("run").at("maps").at(layers.size()).items()) {
      if (key == "name" || key == "version") continue;
      value.is_null() ? void(run.erase(key)) : void(run[key] = value);
    }
    layer["run"] = std::move(run);
    layers.push_back({std::move(name), {std::move(layer), {own.begin(), own.end()}}});
  }
  return layers;
}

}  // namespace patchcensus
