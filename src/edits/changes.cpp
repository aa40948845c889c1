#include "edits/changes.h"

namespace patchcensus {

std::string encode(const PlacedChanges& changes) {
  Writer out;
  write_shapes(out, changes.edits);
  write_shapes(out, changes.barriers);
  write_shapes(out, changes.at);
  if (changes.overlays.empty()) Sampling().write(out);
  for (const Sampling& each : changes.overlays) each.write(out);
  return out.take();
}

Result<PlacedChanges> decode_changes(std::string_view bytes) {
  Reader in(bytes);
  PlacedChanges changes{read_shapes(in), read_shapes(in), read_shapes(in)};
  while (in.ok() && !in.at_end()) changes.overlays.push_back(Sampling::read(in));
  if (in.finished()) return changes;
  return fail(Problem::failed, "A job's edits cannot be read; please report this as a bug.");
}

Result<IndexedChanges> indexed(PlacedChanges changes, const MapInfo& map) {
  IndexedChanges ready{.overlays = std::move(changes.overlays), .at = std::move(changes.at)};
  for (const Pen& pen : changes.edits.pens) ready.classes.insert(pen.code);
  const auto index = [&](ShapeUse use, Shapes& shapes) {
    return ShapeIndex::of(std::move(shapes), map).map_error(std::bind_front(about_shapes, use));
  };
  TRY_ASSIGN(ready.edits, index(ShapeUse::edits, changes.edits));
  TRY_ASSIGN(ready.barriers, index(ShapeUse::barriers, changes.barriers));
  return ready;
}

}  // namespace patchcensus
