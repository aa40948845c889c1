#include "census/result_text.h"

#include <utility>

#include "base/text.h"

namespace patchcensus {
namespace {

constexpr std::string_view regions_key = "\"regions\":";
constexpr std::string_view candidates_key = "\"candidates\":";  // In its place, for `rank`.
constexpr std::string_view list_opening = "[\n";
constexpr std::string_view list_closing = "\n]";

}  // namespace

ResultLayout::ResultLayout(std::string document, size_t entries) {
  if (entries == 0) {
    ending_ = std::move(document);
    return;
  }
  const bool ranks = document.find(R"("baseline":{"digest")") != std::string::npos;
  Json json =
      document.starts_with(R"({"layers":[)") ? Json::parse(document, nullptr, false) : Json();
  if (!json.is_object()) {
    openings_[0] = fmt::format("{{{}{}", ranks ? candidates_key : regions_key, list_opening);
    ending_ = fmt::format("{},{}", list_closing, std::string_view(document).substr(1));
    return;
  }
  size_t first = 0;
  ending_ = R"({"layers":[)";
  for (const Json& layer : json["layers"]) {
    std::string_view separator = first == 0 ? "{" : ",{";
    for (const auto& [key, value] : layer.items()) {
      ending_ += fmt::format("{}{}:", std::exchange(separator, ","),
                             on_one_line(ranks && key == "regions" ? "candidates" : key));
      if (key != "regions" || !value.is_number_unsigned()) {
        ending_ += on_one_line(value);
        continue;
      }
      openings_[first] = std::exchange(ending_, std::string(list_closing)).append(list_opening);
      first += value.get<size_t>();
    }
    ending_ += '}';
  }
  json.erase("layers");
  ending_ += "]," + on_one_line(json).substr(1);
}

std::string_view ResultLayout::before(size_t entry) const {
  const auto opening = openings_.find(entry);
  return opening == openings_.end() ? std::string_view(",\n") : opening->second;
}

std::string to_text(const Json& json, const std::vector<std::string>& regions) {
  return with_entries(on_one_line(json), regions);
}

std::string with_entries(std::string document, std::span<const std::string> regions) {
  const ResultLayout layout(std::move(document), regions.size());
  size_t bytes = layout.ending().size() + 1;  // A sender adds a line break.
  for (size_t i = 0; i < regions.size(); ++i) bytes += layout.before(i).size() + regions[i].size();
  std::string text;
  text.reserve(bytes);
  for (size_t i = 0; i < regions.size(); ++i) text.append(layout.before(i)).append(regions[i]);
  text.append(layout.ending());
  return text;
}

Result<ResultDocument> parse_result(std::string_view text) {
  const bool ranks = text.substr(0, text.find(list_opening)).ends_with(candidates_key);
  const std::string opening =
      fmt::format("{}{}", ranks ? candidates_key : regions_key, list_opening);
  ResultDocument result;
  std::string document;
  for (size_t start = 0; (start = text.find(opening)) != text.npos;) {
    const size_t first = start + opening.size();
    const size_t end = text.find(list_closing, first);
    if (end == text.npos) break;
    const auto lines = split(text.substr(first, end - first), '\n');
    for (const auto line : lines) result.regions.emplace_back(line.substr(0, line.rfind('}') + 1));
    document += fmt::format("{}{}{}", text.substr(0, start), regions_key, lines.size());
    text.remove_prefix(end + list_closing.size());
  }
  result.json = Json::parse(document.append(text), nullptr, false);
  if (!result.json.is_object()) {
    return fail(Problem::failed, "The server's answer is no result; check PATCHCENSUS_SERVER.");
  }
  if (!result.regions.empty()) result.json.erase("regions");
  return result;
}

std::string on_one_line(const Json& json) {
  return json.dump(-1, ' ', false, Json::error_handler_t::replace);
}

}  // namespace patchcensus
