#include "measuring/measured_part.h"

#include "base/fields.h"
#include "merge/summary_bytes.h"

namespace patchcensus {

void write(Writer& out, const Summary& summary, const MeasureSet& measures) {
  write(out, summary);
  if (!measures.needs().cells) return;
  out.number(summary.measured ? summary.measured->entries.size() : 0);
  if (!summary.measured) return;
  for (const auto& [facts, closed] : summary.measured->entries) {
    out.number(facts.first);
    write_code(out, facts.code);
    out.wide_number(facts.size);
    write(out, facts.box);
  }
  measures.for_each(
      [&](const Measure& measure, size_t i) { measure.write(out, *summary.measured->states[i]); });
}

Summary read_summary(Reader& in, const Frame& frame, const MeasureSet& measures) {
  Summary summary = read_summary(in, frame);
  if (!measures.needs().cells) return summary;
  const size_t count = in.count();
  if (!in.require(count == summary.open.size()) || count == 0) return summary;
  MeasuredPart part{.states = measures.blank_states(count)};
  for (size_t i = 0; i < count; ++i) {
    const PatchFacts facts{in.number(), read_code(in), in.wide_number(), read_rect(in)};
    in.require(i == 0 || part.entries.back().facts.first < facts.first);
    part.entries.push_back({facts});
  }
  for (const Patch& open : summary.open) in.require(part.find(open.first) != no_patch);
  measures.for_each([&](const Measure& measure, size_t i) { measure.read(in, *part.states[i]); });
  summary.measured = std::make_shared<const MeasuredPart>(std::move(part));
  return summary;
}

}  // namespace patchcensus
