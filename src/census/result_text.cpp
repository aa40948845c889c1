#include "census/result_text.h"

#include "base/text.h"

namespace patchcensus {
namespace {

constexpr std::string_view regions_opening = "{\"regions\":[\n";
constexpr std::string_view regions_closing = "\n],";

}  // namespace

std::string to_text(const Json& json, const std::vector<std::string>& regions) {
  if (regions.empty()) return on_one_line(json);
  const std::string ending = text_after_entries(on_one_line(json));
  size_t bytes = regions_opening.size() + ending.size();
  for (const std::string& entry : regions) bytes += entry.size() + 2;
  std::string text;
  text.reserve(bytes);
  for (size_t region = 0; region < regions.size(); ++region) {
    text.append(text_before_entry(region)).append(regions[region]);
  }
  text.append(ending);
  return text;
}

std::string_view text_before_entry(size_t region) {
  return region == 0 ? regions_opening : ",\n";
}

std::string text_after_entries(std::string_view document) {
  return std::string(regions_closing).append(document.substr(1));
}

Result<ResultDocument> parse_result(std::string_view text) {
  ResultDocument result;
  const size_t end = text.rfind(regions_closing);
  if (text.starts_with(regions_opening) && end != text.npos && end >= regions_opening.size()) {
    for (auto line : split(text.substr(0, end).substr(regions_opening.size()), '\n')) {
      result.regions.emplace_back(line.substr(0, line.rfind('}') + 1));
    }
    result.json =
        Json::parse("{" + std::string(text.substr(end + regions_closing.size())), nullptr, false);
  } else {
    result.json = Json::parse(text, nullptr, false);
  }
  if (result.json.is_object()) return result;
  return fail(Problem::failed, "The server's answer is no result; check PATCHCENSUS_SERVER.");
}

std::string on_one_line(const Json& json) {
  return json.dump(-1, ' ', false, Json::error_handler_t::replace);
}

}  // namespace patchcensus
