#include "measuring/halo.h"

#include "base/fields.h"
#include "grid/grid_bytes.h"
#include "merge/squeezed.h"

namespace patchcensus {
namespace {

// Each run is told by how it differs from the one before, which is often of the same patch.
void write_runs(Writer& out, const LabelledRuns& runs) {
  Writer places;
  Writer patches;
  LabelledRun last;
  for (const LabelledRun& run : runs) {
    places.signed_number(run.row - last.row);
    places.signed_number(run.col - last.col);
    places.number(run.length());
    patches.signed_number(static_cast<int32_t>(run.entry - last.entry));
    patches.signed_number(row_of(run.patch) - row_of(last.patch));
    patches.signed_number(col_of(run.patch) - col_of(last.patch));
    last = run;
  }
  write_squeezed(out, places.take());
  write_squeezed(out, patches.take());
}

LabelledRuns read_runs(Reader& in, const Rect& rect, size_t entries) {
  const std::array bytes{read_squeezed(in), read_squeezed(in)};
  Reader places(bytes[0]);
  Reader patches(bytes[1]);
  const auto step = [](Reader& from, uint32_t last) {
    return static_cast<int32_t>(last + static_cast<uint32_t>(from.signed_number()));
  };
  LabelledRuns runs;
  for (LabelledRun run; !places.at_end() && in.ok(); runs.push_back(run)) {
    run.row = step(places, run.row);
    run.col = step(places, run.col);
    const auto length = static_cast<int64_t>(places.number_up_to(rect.cols));
    run.end_col = static_cast<int32_t>(run.col + length);
    run.entry = step(patches, run.entry);
    const int32_t row = step(patches, row_of(run.patch));
    run.patch = place_of(step(patches, col_of(run.patch)), row);
    in.require(length > 0 && rect.contains({run.col, run.row, length, 1}) &&
               (run.entry < entries || run.entry == no_patch));
  }
  in.require(places.finished() && patches.finished());
  return runs;
}

void write_hidden(Writer& out, const HiddenRuns& runs) {
  write_runs(out, LabelledRuns(runs.begin(), runs.end()));
  Writer sights;
  for (const HiddenRun& run : runs) {
    sights.number(run.sight_cols);
    sights.number(run.sight_rows);
  }
  write_squeezed(out, sights.take());
}

HiddenRuns read_hidden(Reader& in, const Rect& rect, size_t entries) {
  const LabelledRuns runs = read_runs(in, rect, entries);
  const auto bytes = read_squeezed(in);
  Reader sights(bytes);
  const auto next = [&] { return static_cast<int32_t>(sights.number_up_to(max_side_cells)); };
  HiddenRuns hidden;
  hidden.reserve(runs.size());
  for (const LabelledRun& run : runs) hidden.push_back({run, next(), next()});
  in.require(sights.finished());
  return hidden;
}

void for_each_run(Halo& halo, auto visit) {
  for (auto& [code, band] : halo.bands) std::ranges::for_each(band, visit);
  for (auto& [code, sides] : halo.outermost) {
    for (LabelledRuns& side : sides) std::ranges::for_each(side, visit);
  }
  for (auto& [code, runs] : halo.hidden) std::ranges::for_each(runs, visit);
}

}  // namespace

void Halo::renumber(std::span<const uint32_t> number_of_entry) {
  for_each_run(*this, [&](LabelledRun& run) {
    if (run.entry != no_patch) run.entry = number_of_entry[run.entry];
  });
  for (PatchLink& link : links)
    link = {number_of_entry[link.low], number_of_entry[link.high], link.squared, link.ends};
}

bool is_out_of_reach(const Rect& box, double squared, const Rect& rect, const MeasureContext& job) {
  return job.holds_all_of(rect, job.ruler.reach(box, squared));
}

// docs/internals/formats.md gives the layout.
void write(Writer& out, const Halo& halo) {
  out.number(halo.bands.size());
  for (const auto& [code, band] : halo.bands) {
    write_code(out, code);
    write_runs(out, band);
  }
  write_fields(out, halo.links);
  out.number(halo.outermost.size());
  for (const auto& [code, sides] : halo.outermost) {
    write_code(out, code);
    for (const LabelledRuns& side : sides) write_runs(out, side);
  }
  out.number(halo.hidden.size());
  for (const auto& [code, runs] : halo.hidden) {
    write_code(out, code);
    write_hidden(out, runs);
  }
}

Halo read_halo(Reader& in, const Rect& rect, size_t entries) {
  Halo halo;
  for (size_t left = in.count(); left > 0 && in.ok(); --left) {
    LabelledRuns& band = halo.bands[read_code(in)];
    band = read_runs(in, rect, entries);
    in.require(std::ranges::count(band, no_patch, &LabelledRun::entry) == 0);
  }
  read_fields(in, halo.links);
  for (const PatchLink& link : halo.links) in.require(link.low < link.high && link.high < entries);
  for (size_t left = in.count(); left > 0 && in.ok(); --left) {
    for (LabelledRuns& side : halo.outermost[read_code(in)]) side = read_runs(in, rect, entries);
  }
  for (size_t left = in.count(); left > 0 && in.ok(); --left) {
    HiddenRuns& runs = halo.hidden[read_code(in)];
    runs = read_hidden(in, rect, entries);
  }
  return halo;
}

}  // namespace patchcensus
