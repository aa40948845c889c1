#include "measuring/measured_part.h"

#include "base/fields.h"
#include "merge/summary_bytes.h"

namespace patchcensus {

void write(Writer& out, const Summary& summary, const MeasureSet& measures) {
  write(out, summary);
  if (!measures.needs().cells) return;
  out.number(summary.measured ? 1 : 0);
  if (!summary.measured) return;
  const MeasuredPart& part = *summary.measured;
  out.number(part.entries.size());
  for (const auto& [facts, closed] : part.entries) {
    write_fields(out, facts);
    out.number(closed ? 1 : 0);
    if (closed) write(out, *closed, summary.rect);
  }
  measures.for_each([&](const Measure& measure, size_t i) { measure.write(out, *part.states[i]); });
  write_fields(out, part.nearest);
  for (const HeldCorners& corners : part.corners) write(out, corners);
  write(out, part.halo);
  if (measures.needs().groups) write(out, part.groups);
}

Summary read_summary(Reader& in, const Frame& frame, const MeasureSet& measures) {
  Summary summary = read_summary(in, frame);
  if (!measures.needs().cells) return summary;
  if (in.number_up_to(1) == 0) {
    in.require(summary.open.empty());
    return summary;
  }
  MeasuredPart part;
  for (size_t left = in.count(); left > 0 && in.ok(); --left) {
    MeasuredPart::Entry entry;
    read_fields(in, entry.facts);
    in.require(measures.context().could_be_a_box(entry.facts.box));
    if (in.number_up_to(1) == 1) entry.closed = read_patch(in, summary.rect);
    in.require(part.entries.empty() || part.entries.back().facts.first < entry.facts.first);
    part.entries.push_back(entry);
  }
  if (!measures.needs().whole_patches) {
    in.require(part.entries.size() == summary.open.size());
    for (const Patch& open : summary.open) in.require(part.find(open.first) != no_patch);
  }
  part.states = measures.blank_states(part.entries.size());
  measures.for_each([&](const Measure& measure, size_t i) { measure.read(in, *part.states[i]); });
  read_fields(in, part.nearest);
  in.require(part.nearest.size() == (measures.needs().nearest ? part.entries.size() : 0));
  part.corners.resize(measures.needs().outlines ? part.entries.size() : 0);
  for (HeldCorners& corners : part.corners) corners = read_held_corners(in, summary.rect);
  part.halo = read_halo(in, summary.rect, part.entries.size());
  if (measures.needs().groups) part.groups = read_open_groups(in, summary);
  summary.measured = std::make_shared<const MeasuredPart>(std::move(part));
  return summary;
}

}  // namespace patchcensus
