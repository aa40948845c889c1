#include "census/result_text.h"

#include "base/text.h"

namespace patchcensus {
namespace {

constexpr std::string_view regions_opening = "{\"regions\":[\n";
constexpr std::string_view regions_closing = "\n],";

}  // namespace

std::string to_text(const Json& json, const std::vector<std::string>& regions) {
  if (regions.empty()) return on_one_line(json);
  const std::string rest = on_one_line(json).substr(1);
  size_t bytes = regions_opening.size() + regions_closing.size() + rest.size();
  for (const std::string& entry : regions) bytes += entry.size() + 2;
  std::string text(regions_opening);
  text.reserve(bytes);
  for (const std::string& entry : regions) {
    text.append(&entry == regions.data() ? "" : ",\n").append(entry);
  }
  text.append(regions_closing).append(rest);
  return text;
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
