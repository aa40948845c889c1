#include "census/layers.h"

#include "base/check.h"
#include "base/compression.h"
#include "census/unlike_classes.h"
#include "census/whole_layer.h"

namespace patchcensus {
namespace {

// Of a JSON object on one line, each with a comma before it.
void append_members(std::string& text, std::string_view object) {
  if (object.size() > 2) text.append(",").append(object.substr(1, object.size() - 2));
}

std::string as_object(std::string members) {
  members.front() = '{';
  members += '}';
  return members;
}

void open_layer(std::string& text, std::span<const LayerName> names, size_t layer) {
  text += layer == 0 ? R"({"layers":[{"layer":)" : R"(},{"layer":)";
  text += on_one_line(names[layer].name);
}

// In the layout of result_text.h.
void append_regions(std::string& text, std::span<const std::string> entries) {
  const bool ranks = entries.front().starts_with(R"({"candidate":)");
  std::string_view before = ranks ? "\"candidates\":[\n" : "\"regions\":[\n";
  for (const std::string& entry : entries) text.append(std::exchange(before, ",\n")).append(entry);
  text += "\n]";
}

void append_layer(std::string& text, const LayerResult& result,
                  std::span<const std::string> entries) {
  if (!entries.empty()) append_regions(text += ',', entries);
  append_members(text, result.document);
}

uint64_t bytes_of(const LayerResult& result, std::span<const std::string> entries) {
  uint64_t bytes = result.document.size();
  for (const std::string& entry : entries) bytes += entry.size();
  return bytes;
}

std::string_view frame_of(std::string_view text) {
  thread_local Compressor compressor(/*level=*/1, {{ZSTD_c_checksumFlag, 1}});
  return compressor.compress(text.data(), text.size());
}

Result<> append_decompressed(std::string& text, std::string_view frame) {
  const size_t start = text.size();
  text.resize(start + text_bytes_of_frames(frame));
  if (decompress(frame, &text[start], text.size() - start)) return {};
  return fail(Problem::failed, "A layer cannot be decompressed; please report this as a bug.");
}

constexpr std::string_view between_layers_and_run = R"(}],"run":)";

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

// A run's text, cut round its member "held".
struct RunParts {
  std::string_view before, held, after;

  explicit RunParts(std::string_view run) : before(run) {
    const size_t start = run.rfind(R"(,"held":{"classes":[)");
    if (start == run.npos) return;
    before = run.substr(0, start);
    held = run.substr(start, run.find('}', start) + 1 - start);
    after = run.substr(start + held.size());
  }
};

// Requires: no layer's `run` has a member of `more_run`.
std::string run_of(std::span<const LayerName> names, std::span<const std::string_view> runs,
                   const Json& more_run) {
  const RunParts first(runs.front());
  Json usual;
  bool has_one_scheme = true;
  std::string text;
  append_members(text, runs.front());
  for (size_t i = 0; i < names.size(); ++i) {
    text.append(i == 0 ? R"(,"maps":[{"name":)" : R"(},{"name":)")
        .append(on_one_line(names[i].name));
    if (!names[i].version.empty())
      text.append(R"(,"version":)").append(on_one_line(names[i].version));
    if (i >= runs.size() || runs[i] == runs.front()) continue;
    // The years of a product need no parsing.
    const RunParts own(runs[i]);
    if (own.before == first.before && own.after == first.after && !own.held.empty()) {
      text += own.held;
      continue;
    }
    if (usual.is_null()) usual = Json::parse(runs.front());
    append_members(text, on_one_line(differences(Json::parse(runs[i]), usual)));
    has_one_scheme &= own.before == first.before;
  }
  text += "}]";
  if (!has_one_scheme) {
    std::vector<Json> parsed;
    for (const std::string_view run : runs) parsed.push_back(Json::parse(run));
    const auto verdict = compare_runs(parsed);
    CHECK(verdict.has_value(), "our own runs are refused: {}", verdict.error().message);
    append_members(text, on_one_line(verdict->members()));
  }
  text.append(R"(,"program_version":")" PATCHCENSUS_VERSION "\"");
  append_members(text, on_one_line(more_run));
  return as_object(std::move(text));
}

}  // namespace

LayerResult as_layer(Json document, size_t regions, std::string numbers) {
  std::string run = document.contains("run") ? on_one_line(document["run"]) : "{}";
  document.erase("run");
  if (numbers.empty()) return {on_one_line(document), std::move(run), regions};
  numbers.pop_back();
  append_members(numbers, on_one_line(document));
  return {as_object(std::move(numbers)), std::move(run), regions};
}

std::string document_of_layers(std::span<const LayerName> names,
                               std::span<const LayerResult> layers, const Json& more_run) {
  std::string text;
  std::vector<std::string_view> runs;
  for (const LayerResult& layer : layers) {
    open_layer(text, names, runs.size());
    if (layer.regions > 0) text += fmt::format(R"(,"regions":{})", layer.regions);
    append_members(text, layer.document);
    runs.emplace_back(layer.run);
  }
  return text.append(between_layers_and_run).append(run_of(names, runs, more_run)).append("}");
}

uint64_t WholeLayer::text_bytes() const {
  return result.run.size() +
         (is_compressed() ? text_bytes_of_frames(result.document) : bytes_of(result, entries));
}

std::string frame_of_layer(const LayerResult& result, std::span<const std::string> entries) {
  // A shorter one fits a packet or two. A longer one would keep its client waiting for one core.
  constexpr uint64_t least_bytes = 2 << 10;
  constexpr uint64_t most_bytes = 1 << 20;
  const uint64_t bytes = bytes_of(result, entries);
  if (result.run.empty() || bytes < least_bytes || bytes > most_bytes) return {};
  std::string members;
  append_layer(members, result, entries);
  return std::string(frame_of(std::string_view(members).substr(1)));
}

// A malformed frame counts as far too long.
uint64_t text_bytes_of_frames(std::string_view frames) {
  uint64_t bytes = 0;
  while (!frames.empty()) {
    bytes += std::min<uint64_t>(ZSTD_getFrameContentSize(frames.data(), frames.size()), UINT32_MAX);
    frames.remove_prefix(
        std::min(ZSTD_findFrameCompressedSize(frames.data(), frames.size()), frames.size()));
  }
  return bytes;
}

Result<std::string> answer_of(std::span<const LayerName> names, const WholeLayers& layers,
                              const Json& more_run, AnswerForm form) {
  constexpr size_t most_bytes_round_a_layer = 256;
  std::vector<std::string_view> runs;
  size_t bytes = 0;
  for (const auto& layer : layers) {
    const size_t of_run = runs.emplace_back(layer->result.run).size();
    bytes += form.in_frames ? layer->result.document.size() : layer->text_bytes() - of_run;
    bytes += 2 * layer->entries.size() + most_bytes_round_a_layer;
  }
  const std::string run = run_of(names, runs, more_run);
  std::string frames;
  std::string text;  // What follows those.
  (form.in_frames ? frames : text).reserve(bytes + run.size());
  for (size_t i = 0; i < layers.size(); ++i) {
    const WholeLayer& layer = *layers[i];
    if (form.has_layers) open_layer(text, names, i);
    layer.is_compressed() ? text.push_back(',') : append_layer(text, layer.result, layer.entries);
    if (!form.has_layers) text.replace(0, 1, 1, '{');
    if (!layer.is_compressed()) continue;
    if (form.in_frames) {
      frames.append(frame_of(text)).append(layer.result.document);
      text.clear();
    } else {
      TRY(append_decompressed(text, layer.result.document));
    }
  }
  text.append(form.has_layers ? between_layers_and_run : R"(,"run":)").append(run).append("}\n");
  if (!form.in_frames) return text;
  frames += frame_of(text);
  return frames;
}

Error about_layer(const std::string& name, Error error) {
  error.message = fmt::format("The map {}: {}", name, error.message);
  return error;
}

std::vector<NamedResult> layers_of(const ResultDocument& result) {
  std::vector<Json> runs = runs_of_maps(result.json.at("run"));
  std::vector<NamedResult> layers;
  std::span<const std::string> entries = result.regions;
  for (Json layer : result.json.at("layers")) {
    const auto own = entries.first(std::min(entries.size(), layer.value("regions", size_t{0})));
    entries = entries.subspan(own.size());
    std::string name = layer.at("layer");
    layer.erase("layer");
    layer.erase("regions");
    layer["run"] = std::move(runs.at(layers.size()));
    layers.push_back({std::move(name), {std::move(layer), {own.begin(), own.end()}}});
  }
  return layers;
}

}  // namespace patchcensus
