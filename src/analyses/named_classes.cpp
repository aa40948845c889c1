#include "analyses/named_classes.h"

#include <cstring>

#include "base/some_of.h"
#include "census/absent_classes.h"

namespace patchcensus {

void ClassesSeen::look_for(const std::set<Code>& named, const Cells& cells, const Rect& rect) {
  if (std::ranges::includes(codes, named)) return;
  for (int byte = 0; byte <= UINT8_MAX; ++byte) {
    const Code code = cells.palette[byte];
    if (!named.contains(code)) continue;
    for (int64_t row = rect.row; row < rect.end_row() && !codes.contains(code); ++row) {
      if (std::memchr(cells.at(rect.col, row), byte, rect.cols) != nullptr) codes.insert(code);
    }
  }
}

Result<> ClassesSeen::look_at_all(const Inputs& inputs, const Rect& rect) {
  Cells cells;
  TRY(inputs.map->read(rect, cells));
  for (const uint8_t byte : std::span(cells.data(), rect.cell_count())) {
    codes.insert(reclassed(inputs.job.reclass, cells.palette[byte]));
  }
  return {};
}

void ClassesSeen::write(Writer& out) const {
  out.number(codes.size());
  for (const Code code : codes) out.number(code - min_code);
}

ClassesSeen ClassesSeen::read(Reader& in) {
  ClassesSeen seen;
  for (size_t left = in.count(); left > 0 && in.ok(); --left) {
    seen.codes.insert(static_cast<Code>(in.number_up_to(no_data - min_code)) + min_code);
  }
  return seen;
}

Result<> warn_of_absent_classes(const Inputs& inputs, const std::set<Code>& named,
                                const ClassesSeen& seen, Json& result) {
  const Job& job = inputs.job;
  std::vector<Code> unseen;
  std::ranges::set_difference(named, seen.codes, std::back_inserter(unseen));
  if (!unseen.empty()) {
    const char* const whole = job.window ? "window" : "map";
    result["warnings"].push_back(
        fmt::format("The job names classes that are absent from the {}{}: {}; check their codes.",
                    job.region_field.empty() ? whole : "regions",
                    job.asked_reclass().empty() ? "" : " after the reclass", some_of(unseen)));
  }
  TRY_ASSIGN(const auto absent, inputs.absent_classes());
  add_warnings(warnings_about_classes(job, inputs.map->info(), absent, nullptr), result);
  return {};
}

}  // namespace patchcensus
