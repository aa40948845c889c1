#include "control/scheduling/live_parts.h"

#include <algorithm>
#include <functional>

namespace patchcensus {

std::string encode_parts(const std::vector<PartRecord>& parts) {
  const auto whole = [](double value) { return static_cast<int64_t>(value); };
  Json rows = Json::array();
  for (const PartRecord& part : parts) {
    rows.push_back({part.rect.col, part.rect.row, part.rect.cols, part.rect.rows, part.worker,
                    whole(1000 * part.start_seconds), whole(1000 * part.end_seconds),
                    whole(100 * part.done), part.tasks, part.retries});
  }
  return rows.dump(-1, ' ', false, Json::error_handler_t::replace);
}

std::vector<PartRecord> decode_parts(const std::string& text) {
  try {
    std::vector<PartRecord> parts;
    for (const Json& row : Json::parse(text)) {
      if (std::any_of(row.begin(), row.end(), std::mem_fn(&Json::is_number_float))) return {};
      parts.push_back({.rect = {row.at(0), row.at(1), row.at(2), row.at(3)},
                       .worker = row.at(4),
                       .start_seconds = row.at(5).get<double>() / 1000,
                       .end_seconds = row.at(6).get<double>() / 1000,
                       .done = row.at(7).get<double>() / 100,
                       .tasks = row.at(8),
                       .retries = row.at(9)});
    }
    return parts;
  } catch (const Json::exception&) {
    return {};
  }
}

}  // namespace patchcensus
